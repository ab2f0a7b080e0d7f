# A stalled adoption added entries to a deleted directory

Found by the simulation, in seed 42603 of 721c920f.

**Symptom.** Two entries stayed in the index for good. No listing showed them.

**Cause.** Delayed messages held the scan of a recursive delete for about two minutes. Its directory was purged meanwhile, and the shard's header expired. Without a header the directory looks merged and unchanged, so the scan adopted the objects of its old LIST.

**Fix.** An observation from before the history horizon conflicts if the shard has no recorded change, as it already did if the shard has a later one.
That alone left the seed failing, because the scan takes its timestamp after the LIST. So the scan also stops if its call has ended by then. That relies on a call's timeout being shorter than the history retention.

**Test.** `MutationGuardTest.staleObservationAddsNoEntryToAnExpiredDirectory` failed without the first part. Only the seed shows the second.

**Cost.** A first adoption in a directory is repeated if its store requests take longer than `index.history-retention`.
