# 021. The simulator was the bottleneck

**Problem.** In `bench nightly` on 32 vCPUs, the store used 4.7 cores for 12,000 requests a second and woke threads 39,000 times
a second. Opens had a p99 of 867 ms, and the reconciler reached 2,135 of 5,000 copies a second.

| cause in the profile | change |
| --- | --- |
| Clients have one endpoint, so half of all requests were forwarded, through a worker thread. | Scenarios use one process. A peer's reads and writes run where they arrive. |
| Pools were sized for 32 cores, and contended for RocksDB's write lock. | Three threads for each job. |
| Each deleted key had a timer. | The keys that settle in one second share one. |
| A batch delete ran on a network thread. | It runs on a worker. |
| `ByteString`'s comparator took 6%, and searches in generated keys 5%. | Array comparisons, and a direct skip over a generated directory. |
| The S3 client had NIO threads of its own, and used them in turn. | It shares the RPC event loops, stays on the caller's, and sends a burst through one. |

**Result.** Measured together, in one run with 2 s of lag: 3.2 cores for 15,800 requests a second, 5,083 copies a second, and a
p99 of 137 ms for opens. Their separate gains were not measured; `experiments/store-load` can do that on an idle machine.

**Wrong guess.** Listings at first shared the three workers with batch deletes, and merged listings had a p99 of 430 ms. They now
have threads of their own.

**Left.** Signing and XML were expected to matter, but verifying signatures is 4% of the store and parsing XML 2% of an index node.
Listings that step over RocksDB's delete markers are 9% of the store.

## Stalls with five million files

At 90 s of lag, opens had a p99 of 12 s, some listings had no answer for 30 s, and copies fell to 2,870 a second. That build
still queued listings behind batch deletes. Its three network threads almost never slept, and were running or runnable 84% of
the time. RocksDB writes were 32% of the profile and listings 8%. The job needs 30,000 writes a second: 10,000 each for
objects, deletes and the removal of settled versions.

Writes are now unordered, so writers share only the log append. In `WriteContention.java`, three alternating runs on a loaded
machine went from 46,000–77,000 writes a second to 93,000–173,000, and a paced writer's mean from 105–154 µs to 65–126 µs.
The removal of a settled version skips the log, and there are six network threads.

The stall itself was not reproduced, and the run's RocksDB log was not kept, so a write stall is not ruled out. There were two
memtables and one compaction thread, which used half a core. There are now eight memtables, six background jobs and higher level-0 limits.

## A convoy of writers

On a contended host, batch deletes again had no answer for 30 s, while the store used only 3.1 cores. Each key was a RocksDB write of its own, and writers pass
the log on in order, so each waits until the previous one has been scheduled. Waiting and waking in that queue were 15% of the store's profile. The network threads waited in it too.

One thread now writes all keys in batches, and a request is answered after its batch. No network thread waits for it.
