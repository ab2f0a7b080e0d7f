# core-c 1: fsck --repair removed a file that had a fallback copy

**Bug.** Found by an independent tester (a model). A client renamed a producer's file under `_temporary`, and the producer overwrote or deleted the old key. The file was readable from its fallback copy, and `fsck --repair` removed its entry. The copy was then deleted.

**Cause.** `fsck` knew the copies that a slot's claim had made, but not fallback copies.

**Fix.** A renamed file whose key has no version of it is no finding while it has a fallback copy.

**Test.** Both cases of `FallbackCopyTest.repairKeepsAFileThatHasAFallbackCopy` failed before the fix.

**Cost.** One index read for each page with such files.
