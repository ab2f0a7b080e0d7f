# clients-b 4: A job's commit refused the paging of another table

**Found by** an independent tester (a model), on real processes. The fix of K10 caused it.

**Symptom.** After an atomic commit to `warehouse/clicks`, a `start-after` request for the unchanged `warehouse/orders/` got `InvalidRequest`.

**Cause.** A batch was logged as the common ancestor of its destinations. The commit's marker is beside the output, so that was `warehouse`, which is on both sides of every key under it.

**Fix.** A batch logs its paths. While there are more than 16, the deepest are replaced by their parents. A batch in more than 16 sibling directories still counts for all their siblings.

**Test.** `MutationGuardTest.batchInSiblingDirectoriesCrossesNoPageEnd` failed without the fix.

**Cost.** The history row of a batch has up to 16 keys instead of 2.

## A batch of 17 top-level files refused every listing

An independent tester (a model) suspected it from reading, and a simulated cluster showed it. The 17 paths were replaced by the root, which is on both sides of every key. So each listing by last key that was under way was refused, in any prefix.

**Fix.** A batch logs up to 1,024 sources and 1,024 destinations. The root is now logged only for over 1,024 top-level names. `MutationGuardTest.batchOfTopLevelFilesCrossesNoPageEndInADirectory` failed without the fix.

**What remains (K10 (b)).** A larger batch still counts for the unchanged subdirectories of the directories that it logs. That is a refusal, never a wrong answer. `largeBatchCrossesNoPageEndInASiblingDirectory` is expected to fail.
Logging every path was not built: it would add up to 500,000 rows with whole paths to one transaction.

**Cost.** Up to 2,048 rows for a batch, for 6 hours, instead of 32; not timed.
