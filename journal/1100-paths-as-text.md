# 1100: What a call costs at full size, and paths as text

**Problem.** Entry 1085 had the client loops at 3.5 cores, and guessed at costs that only 40 million files have: cold reads of RocksDB on the loops, rebuilt listings, the collector.

**Method.** async-profiler on one node of a full `production` run of e9135f9c, on 32 vCPUs that ran nothing else. **That run took 6.8 cores and not 10.8,** of which the client loops 2.04, or 68 µs a call.
So the earlier machine was slower, and most of the guess was wrong.

| share of the client loops | 5,000 listings/s | 30,000 |
| --- | --- | --- |
| sockets, TLS and Netty, with the receiver's half of loopback TCP | about 50% | about 50% |
| reading a slot that was not cached ([1101](1101-whole-directories.md)) | 14.5% | 15.1% |
| of which RocksDB | 7% | 7.6% |
| of which reading and decompressing a block from a file | not counted | 0.2% |
| walking the path's cached directories | 5.4% | 6.4% |
| creates and deletes, up to their forwarding | 5.5% | 3.0% |
| the listing cache | 1.0% | 1.0% |

Patching listings is 0.5% of a node. **We did not move disk reads off the loops:** a hand-off costs more than the reads that reach a file. That holds while the table files fit the page cache.

## Changes

A request split its path into about eight strings, hashed each, and looked each up. `NamespacePath` is now its text, and splits it only on demand.
`PathResolver` caches a parent directory by its whole path, under the same move log, so a call makes two lookups at any depth.
Checks that have already passed add no stage to a request's future, and the connections of a token share its grants.

`CallMix` in [experiments/request-cost](../experiments/request-cost) sends one node's share of the calls, on four cores of a busy machine. One run each:

| | before | with the path changes |
| --- | --- | --- |
| client loop, µs a call, in the steps without a profiler | 66.5 | 66.1, 58.9 |

**That is within the noise:** unchanged pools varied by 30% between runs. The short runs on a quiet machine (1103) show no gain either.

## What stands in the way

Half of a call is `send`, `recv`, polling and two TLS records: about 34 µs, or 1.0 core at the customer's load. The profile of the rest is flat, with no frame above 1.5%.

| option | why it was not built |
| --- | --- |
| io_uring | It would save the polls and the entries into the kernel, about 6% by the profile, and connections could no longer move between loops. |
| A TLS handler of our own | Netty's part is 2%. The rest is BoringSSL on each connection's cold state. |
| Sending a cached entry's bytes without parsing them | About 2%, and the access check reads the entry. |
| Marking the reconciler's writes in the write feed | Relocations already leave no history, so they cost a listing only a header read. |

**Wrong guess about the method:** that `bench nightly` at a seventh of its load would fit four cores. Five JVMs compile for minutes there, and the run ended with a refused call.
