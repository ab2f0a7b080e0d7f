# K43, K46: The checkers excused losses that are fixed

**Bug.** Known from a review of the checkers. They accepted every loss in the windows of K1 and K3, and any reported problem waived the checks under its whole top-level name.

**Fix.**

| check | now |
| --- | --- |
| simulation, every run | A problem waives only the paths whose own backlog has it. |
| simulation, runs without faults | A DELETE after the reply is no excuse for a version that a delete in a merged directory had to remove before it. A renamed version must outlast an overwrite of its old key. `SimulationTest` runs 100 more seeds in this way. |
| `verify faults` | A lost rewrite is a violation if the store had already applied a DELETE of that key. |
| `DirectWriterTest` | The `fsck` case has no import and no extra wait again, and an identical rewrite again follows a delayed DELETE by 1 s. Both use an exclusive path. |
| `StoreRaces.applyDeleteLate` | The first delete must be answered as applied. |
| `RemovedSafeguard.PRUNE_VERIFICATION` | It keeps the early DELETE, and removes the pruner's wait for the lag bound instead. |

**What it found.** In 300 seeds without faults, one fallback copy outlived its version, because another file had claimed the key and was blocked. A verified delete of the version now ends its copy.
Two other failures were the new check's own: the producer had overwritten the file at its new key.

**What is still excused.** With faults, a request before the reply can fail, so both windows stay. `mayStayHidden` stays too, for a write that is concurrent with a rename to its directory, but only if it is also within the window of an earlier delete or rename in the source's tree, whose tombstone may have moved to its key.
