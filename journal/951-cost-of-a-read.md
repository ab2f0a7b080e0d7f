# 951: What a read costs, and lookups from memory

**Problem.** At 15,000 listings a second the client loops were two thirds busy, and lookups spent 1.3 cores in RocksDB on them (900).

**Method.** [experiments/read-cost](../experiments/read-cost): three nodes with TLS and the generator on the same 4 cores, 6,000 reads a second, one listing to two lookups, 23,000 files.
Each figure is from 10 s after a warm-up of 40 s, without the compiler threads. Other programs kept the rest of the machine busy, and CPU times of one build differ by 15%.

| per read, each row with the changes above it | CPU, µs | of which client loops | allocated, kB | p50, ms |
| --- | --- | --- | --- | --- |
| 591756b7 | 375, 366 | 158, 161 | 17.5, 17.3 | 5.2, 5.7 |
| write feed (950); the last three were partly profiled | 277, 299, 318, 319 | 161, 162, 176, 167 | 12.1 to 12.4 | 1.8 to 2.4 |
| slot cache | 207, 240 | 117, 124 | 11.1, 10.8 | 1.5, 1.6 |
| one parse of the path, no buffer wrapper, one future less; with the overlap interval below | 217, 242 | 113, 118 | 10.3, 10.2 | 1.5, 1.5 |

| 002a4eda, with slots in blocks | CPU, µs | of which client loops | allocated, kB | p50, ms |
| --- | --- | --- | --- | --- |
| two client loops a node, as built | 270, 265 | 145, 148 | 10.9, 11.0 | 1.6, 1.5 |
| without the slot cache | 321, 318 | 180, 184 | 12.1, 11.9 | 2.4, 2.7 |
| with one client loop, as in the first table | 227, 216 | 118, 108 | 10.4, 10.5 | 1.5, 1.4 |

The small changes save allocation, but no CPU time that this method can show.

## Where the time went after the feed

| share of one node's CPU, by async-profiler | |
| --- | --- |
| timestamp rounds: the control and ping loops, and the timer | 33% |
| `send`, which on loopback includes the receiver's wake-up | 17% |
| reading a slot, of which RocksDB 8% | 15% |
| TLS | 13% |

The rows overlap. Rounds are dear here because a node with 2,000 reads a second is not paced, and a round has two or three callers. A busy node starts about 500 a second, whatever its load.

## Lookups from memory

| option | verdict |
| --- | --- |
| Answer from the cached listing. | It lacks the object key and attributes that a lookup returns. |
| Cache slots under each shard's validation. | It needs the layout, and the leader's statement about locks. |
| **Cache slots in the path resolver, valid while the feed does not name the directory.** | Chosen. One slot's read is exact at its timestamp whatever other names are locked. It needs no replica, and skips the whole shard query. |

A directory that was written in the last second is not cached, so that writers do not evict the readers' slots.
The benchmark's files all fit the cache. The `production` profile's do not, so its gain there is smaller and has not been measured.

## Client loops

A node had client loops for half of `node.threads`, three in the `production` profile. It now has one for each. By 900's figures 30,000 listings a second would have
saturated nine loops, and 256 saw a lower p99 with five. Four cores cannot show the gain, only **the cost: a fifth more CPU per read at this light load,**
with 15% more context switches and rounds. Keep the change only if a run at the key number's rate confirms it.

## What failed

**Keeping concurrent rounds 1 ms apart** (`overlap-interval.patch`, on 36dec479). We guessed that four rounds in flight had caused the rise from 0.21 to 0.36 timestamp requests per read.
With the patch there were 0.35. The rounds rarely overlap on loopback: the old build was slower, so more callers shared each. One run beside a compilation on the same cores was discarded.

## Not done

TLS handshakes and a lookup's first read of a block still run on the client loops. A paced round still passes from the timer thread to the control loop.
Of the remaining allocation, futures are about 14% and Netty's buffer wrappers for TLS about 6%.
