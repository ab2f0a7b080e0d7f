# The roofline of a cached listing

## Limits

The mean listing of the mix has 2,719 entries, and half of all listings transfer them.

| resource | least possible | now |
| --- | --- | --- |
| bytes per entry | 11, the entropy (entry 060) | 12.7 |
| round trips in sequence | 2: the client's, and one quorum round | 4: the client's, the sequencer's, its quorum's, the shards'. Concurrent listings share the timestamp, and those of one directory the shards' round. |
| system calls for the client's socket on the node | 1 read and 1 write | the same, and one more write whenever the socket is full |
| node CPU to send 1.2 MB | 0.22 to 0.37 ms, a plain write to a loopback socket | 0.30 to 0.42 ms |
| client CPU to decode an entry | about 2 ns for Spark's names and 6 ns for Trino's, at one store per cycle | 9 and 22 ns |

At 50,000 listings/s that is 0.86 GB/s, 0.3 cores on the nodes to send it, and 1.8 cores over all clients to
decode. So a node's cost is per request, not per entry. In `bench nightly` at 10,000 listings/s on 32 cores,
`ListingService` and what it calls took 1.4% of the index's 12.4 cores, or 17 µs per listing. That omits the
RPC layer and the shards' side.

The figures below are from 8 shared cores at a load average of 30 to 45.

## Decoding

`experiments/listing-load/CodecCost.java 512`, in ns per entry, two alternating runs.

| | Spark | Trino | Hive |
| --- | --- | --- | --- |
| decode, one name at a time | 11.9, 14.8 | 22.0, 24.8 | 11.5, 14.8 |
| **32 names at a time, field by field** | 9.0, 9.1 | 21.7, 22.6 | 8.8, 9.1 |
| decode and `ListingDigest`, before | 28.0, 29.1 | 39.2, 42.3 | 14.6, 16.2 |
| **after** | 22.3, 23.5 | 35.2, 35.2 | 11.5, 12.1 |
| after, with `four-digit-stores.patch` | 22.9, 22.5 | 34.1, 34.5 | 11.4, 11.6 |

A cursor allocates at most 32 name buffers, unless names grow longer, and nothing per entry. Comparing 8 bytes
at a time in the encoder saved about 10% of its 60 to 145 ns.

Two faster digests failed. Reading the last bytes as one word gained at most 2 ns. Two independent
multiplication chains (`two-chain-digest.patch`) gained up to 3.5 ns more on long names and lost 1.5 on short
ones. We had expected the chain's latency to dominate. `ListingDigest` is unchanged.

## Many readers of one load

When a load ends, all its readers get their replies at once. Netty runs queued tasks for up to a second before
it polls its sockets, so small requests and pings waited for all of them. `ReplyBurst.java` releases 200 replies
of 1.2 MB on one event loop; ten bursts each.

| | CPU per reply | slowest small call |
| --- | --- | --- |
| before | 0.36 to 0.56 ms | 148 to 517 ms |
| length prefixes as slices of one buffer (not kept) | 0.35 to 0.47 ms | 220 to 355 ms |
| that and **one large reply per iteration** (`LargeReplyQueue`) | 0.30 to 0.42 ms | 27 to 60 ms |

## On 32 cores

One run of `bench large-directory --full`, with 12 s per rate, the clients on the same machine, and 320,520 checked
listings of 100,000 files.

| workload | p99 | index cores | client cores |
| --- | --- | --- | --- |
| 500 first listings/s | 13 ms | 1.1 | 2.3 |
| 5,000 first listings/s | 45 ms | 5.1 | 20.3 |
| 5,000 repeated listings/s | 10 ms | 2.7 | 17.9 |
| 8,000 repeated listings/s | 1.3% dropped | 4.3 | 26.3 |
| 47 commits/s under 500 first listings/s | 10.5 ms | 2.5 | 2.3 |

After a commit, the first of 2,000 readers finished in 71 to 147 ms and the last in 379 to 806 ms. The very first
directory that the new JVMs listed took 949 and 1,554 ms.

The clients are the limit, at 36 ns per entry. A repeated listing costs the index 0.53 ms although it sends no entry,
presumably for its 18 shard requests. One request per node is the next step, and was not tried.
