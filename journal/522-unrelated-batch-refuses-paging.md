# clients-b 4: A job's commit refused the paging of another table

**Found by** an independent tester (a model), on real processes. The fix of K10 caused it.

**Symptom.** After an atomic commit to `warehouse/clicks`, a `start-after` request for the unchanged `warehouse/orders/` got `InvalidRequest`.

**Cause.** A batch was logged as the common ancestor of its destinations. The commit's marker is beside the output, so that was `warehouse`, which is on both sides of every key under it.

**Fix.** A batch logs its paths. While there are more than 16, the deepest are replaced by their parents. A batch in more than 16 sibling directories still counts for all their siblings.

**Test.** `MutationGuardTest.batchInSiblingDirectoriesCrossesNoPageEnd` failed without the fix.

**Cost.** The history row of a batch has up to 16 keys instead of 2.
