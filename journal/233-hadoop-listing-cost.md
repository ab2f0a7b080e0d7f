# 233: The cost of a listing through Hadoop

**Problem.** One caller needed 158 to 183 ms for 100,000 files through Hadoop, first or repeated, and 18 to 21 ms through the Java client.

All figures below are CPU times on 8 overloaded cores, and vary by about 30%. No wall time or p99 was measured on a quiet machine.

## The library and the caller

`experiments/listing-load/StatusCost.java` turns 100,000 encoded entries into statuses, and then hashes each `getPath().getName()`. The library took 64 to 87 ms, and
the caller 14 to 24 ms. Nearly all of the library's time is Hadoop's `Path`. `PathCost.java` compares the ways to create one, in ns:

| construction | directory of 4 characters | of 75 |
| --- | --- | --- |
| `new Path(parent, name)` | 3,233 | 4,395 |
| `resolve` of the absolute path (in use) | 417 | 622 |
| `resolve` of the name | 596 | 633 |
| writing the private fields of `URI` with `Unsafe` | 40 | 59 |

So the JDK's URI parser limits a first listing to about 0.5 µs an entry. `Unsafe` would remove that limit. It lost because it depends on
private fields, and a wrong guess about them would give wrong paths.

## Reusing paths

`PathCache` keeps the paths of a block, keyed by the block's identity, so it holds nothing that the index did not just confirm. Milliseconds per listing for the whole
process, collections included, with G1 and a heap of 2 GiB. "Repeated" is the mean of 40 listings of the same blocks.

| paths are kept | first | repeated | allocation of a repeated listing |
| --- | --- | --- | --- |
| never (4 runs) | 94–114 | 80–111 | 64–68 MB |
| from the first listing (2 runs) | 127–182 | 40–49 | 23–25 MB |
| from the third listing (chosen, 2 runs) | 104–136 | 33–56 | 24 MB |

In a repeated listing the library's share fell to 10 to 16 ms.

We expected retention to be nearly free. It costs about as much as one reuse saves, mostly outside the calling thread, in the collector. A job that lists
once would have lost a third or more, and the nightly cycle, which lists twice, would have gained nothing. Keeping paths from the third listing spares both,
so only a fourth listing is faster.

## Built, tested and not measured

Both should shorten a call without saving CPU time, which a busy machine cannot show. `benchmarks/hadoop-client` measures them.

| patch in `experiments/listing-load/` | change |
| --- | --- |
| `parallel-statuses.patch` | `listStatus` decodes the blocks of 16,384 or more entries on the common pool. |
| `pipelined-glob.patch` | `globStatus` keeps 128 to 256 reads in flight, instead of waiting for each group of 64. |

Both patches are now in the product, and entry 236 has their figures.

## Open

The `glob`, `mix` and `writers` phases have no result at full size. So the causes of the slow listings beside 6,000 writers are still unknown.
