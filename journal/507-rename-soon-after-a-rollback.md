# core-b 5: A rename soon after a rollback misses an earlier overwrite

**Bug.** Open. Found by an independent tester (a model). After `mv a b` and `mv b a`, a producer overwrote `a/file`, and `mv a c` followed within a lag bound. `c/file` did not get the new bytes.

**Cause.** The fix of entry 470 records the return in each file's entry only with the rollback's task, a lag bound later. Until then the file keeps the first rename's date, and a merged directory keeps its first cutoff, so the overwrite counts as a later write.

**Fix.** None was built. The overwrite stays at its key, and the renamed file has the bytes of its fallback copy (entry 500) if that still exists.
Correcting the dates before the third rename's reply was rejected on paper: a repeated request could apply a later rename's date, and a merged directory's prefix lock would still scan with the first cutoff.

**Test.** `DirectWriteLossTest.renameSoonAfterARollbackTakesAnEarlierOverwrite` is expected to fail.
