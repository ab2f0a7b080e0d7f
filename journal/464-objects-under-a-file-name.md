# `fsck` missed `x/y` beside the file `x`

**Found by** an independent tester (a model), as operator 13. The direct write was hidden, and `fsck /` exited with 0.

**Cause.** `PageChecker` and `HiddenObjectFinder` handled an object that a directory hides, but not a prefix that a file hides.

**Fix.** Both report the prefix as `unindexed-object`, unless something under it is still owned or locked for a directory that had the name.

**Test.** `FsckTest.objectsUnderTheNameOfAFileAreReported`, which failed without the fix.

**Cost.** One range read in each partition for each such name.
