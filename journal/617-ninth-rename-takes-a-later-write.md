# A directory's ninth rename made its files take later writes

**Bug.** Found by an independent tester (a model). A client renamed an imported directory, a producer overwrote a file's old key, and the directory was renamed nine more times before its copy. The file got the later bytes.

**Cause.** A directory kept the dates of its last eight renames. Once the first was dropped, a later one covered the overwrite.

**Fix.** It keeps the first date and the last seven. A file whose own date may have been dropped gets its directory's departure date (entry 507), or else covers no version but its own.

**Test.** `FallbackCopyTest.tenthRenameTakesNoWriteThatFollowedTheFirst` failed before the fix.

**Cost.** In that last case, an overwrite from before the rename stays at its key instead of following the file.
