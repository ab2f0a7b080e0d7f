# Three faults that only a slow network showed

On one machine a round trip takes 0.1 ms. Between the loaded machines of entry 018 it took 5 to 20 ms, and so did every step of a transaction.
Each figure is from one run.

## Blocked readers queued duplicate releases

**Symptom.** At 12,000 creates and deletes a second, lookups took 1.3 to 2.4 s on average inside the nodes, while requests that need only a timestamp took
20 to 110 ms. No node was short of CPU. Listings of split directories were the slowest.

**Cause.** The reconciler locks up to 1,024 slots in one chunk. Each reader that met such a lock after the commit queued the chunk's release again, with its
full weight, and a batch takes only 4,096. The duplicates delayed the next real release, whose locks then blocked more readers.

**Change.** Readers join the one queued release. `PartitionWriterTest` covers it.

| 5,000 listings/s beside those writes | p99 of listings before | after, in two periods of 20 s |
| --- | --- | --- |
| 9 nodes | 18 s, then calls timed out | 174 and 242 ms |
| 5 nodes, at the limit of their network | 23 s, then an upload lease expired | 393 and 4,096 ms |

**Wrong guesses.** Lost packets: under 0.04% of the segments were retransmitted. Too many timestamp rounds: one every 8 ms left the stalls as they were.
The next fault: removing it alone did not end them.

## Small directories were split

A directory also used to split when one batch had over 256 updates for it. Slow batches are large, and the reconciler updates a whole directory at once. So
directories of 1,000 files split, which sends their writes in flight through two-phase commits, and makes each later listing read 18 shards.
Five nodes filled such directories at under 12,000 files/s with that rule, and at 32,000 without it. It is removed: deletes leave tombstones, which count toward
the threshold, so only a directory whose few names are overwritten again and again stays in one partition.

## `await-converged` scanned everyone's backlog

The count for one path read all pending work of the cluster unless it found 4,096 items of its own. Eight load generators that polled it timed out after
60 s. It now stops early once anything is pending, and skips other subtrees in the tables that are sorted by object key. The table of names is sorted by
directory id, so the proof that a path has converged still reads all of it.
