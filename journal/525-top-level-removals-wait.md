# K11 (b): The removal of a client's top-level path hid a later write

It was the remainder of entry 440. A producer's write within 2 s after such a delete or rename stayed hidden.

**Cause.** The root is merged, but a removal there waited for its cutoff only if the entry came from the store.

**Fix.** Every removal from a merged directory waits. The simulation's model no longer excuses the root.

**Test.** `AdjacentDirectWriteTest.deleteOfAClientsTopLevelDirectoryHidesNoLaterWrite` failed without the fix. Hadoop's contract tests now run one level deeper, because each ends with a delete of its directory.

Outside the direct-writer profile the simulated clients skip the wait, which would stretch the races and let the checker accept more orders.

**Cost.** About 3 s for each delete or rename of a top-level path, also for a gateway's removal of an emptied top-level directory, until `/` is imported.

## No exact rule waits less than twice the clock margin

The case `acknowledged_delete_is_ignored` needs deletes that return within 2 s of their file's write. Let m be `reconciler.clock-margin`, and let a node know one server's clock exactly. It shows t at the call.

| history | the producer writes another version | date |
| --- | --- | --- |
| 1 | just before the call, on a server that is m ahead | t + m |
| 2 | just after a reply that was delayed by 2 m, on a server that is m behind | t + m |

Before the reply, lag hides the version in both. Afterwards a listing shows the same ETag and date in both: in history 1 even after an acknowledged DELETE, since a deleted file must stay hidden at a lag of up to 240 bounds.
History 1 requires hiding it and history 2 showing it. So covering only the observed version is wrong, and the wait is at least 2 m, which is 2 s by default. Rounding to whole seconds adds up to 1 s.

The simulator's nodes in a local cluster share one clock, so `cluster start` now gives such a cluster a margin of 100 ms. A delete there waits 1 or 2 s, and the case passes. With the default margin, as for a real store, it still cannot.
The test clusters and the simulation keep the default, so `DirectWriterWorkload` still needs its retry of locked names.
