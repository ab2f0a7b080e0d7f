# `_SUCCESS` preceded the files of a renamed merged directory

**Bug.** overlay 7, found by an independent tester (a model). After the rename of an adopted, partitioned table, `_SUCCESS` was the first object at the new prefix.

**Cause.** The check read only entries. A subdirectory that its prefix lock had not imported yet has none, and counted as complete.

**Fix.** A directory that is merged and not at its backing prefix is incomplete.

**Test.** `SuccessFileTest.waitsForTheFilesOfARenamedMergedDirectory` failed before the fix.

**Cost.** One index read for each such directory in each check.
