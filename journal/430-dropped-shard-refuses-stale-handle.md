# index 1: A deleted directory's other clients could not write at its path

An independent tester (a model) found it on real processes. After a recursive delete of over 256 files, every put of another client at that path failed with `OVERLOADED` for about 200 s.

**Cause.** A refusal is logged in the shard of the request's handle, with a check of that shard's epoch. A dropped shard refused every update, that check included.
So `DIRECTORY_MOVED` was never logged, and the client kept its stale handle until the horizon removed the shard's header.

**Fix.** A dropped shard accepts an update that only checks its epoch (`PartitionBatch.checksOnlyLayout`). Older clients need no change.

**Test.** `StaleStateTest.handleOfADroppedDirectoryIsRefusedAsMoved`, which got 81 conflicts without the fix.

**Cost.** None.
