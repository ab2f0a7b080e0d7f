# A late request erased the restored index

**ID:** tools-b 1, caused by the fix of [tools 6](392-repeated-restore.md). **Found by** an independent tester (a model).

**Symptom.** One node was paused during a restore. `restore` and `fsck` exited with 0, and all 40 staged files of the backup were gone.

**Cause.** The command repeated its erase request on another node. The paused node ran its copy later, when the same attempt had written its first pages.
A late copy of the first pass over the retained tombstones could likewise undo the second.

**Fix.** An attempt has four phases, and the index records the highest. A request of an earlier phase is refused. The transactions that erase or write retained tombstones
also require that row, because a node can pause after the check.

**Tests.** `RestoreTest.aLateCopyOfTheEraseRequestRemovesNoRestoredFile` and `anEraseRequestThatIsPausedAfterItsCheckRemovesNoRestoredFile`.
`aLateCopyOfTheFirstRowsDoesNotOverwriteThoseThatFollowPrunes` asserts the refusal of that copy, and failed without it. A first version that checked only the listing passed without it.

**Cost.** Three more transactions in a restore.
