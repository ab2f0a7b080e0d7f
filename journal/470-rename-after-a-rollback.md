# A rename after a rollback left an overwritten file unreadable

**Found by** an independent tester (a model), as overlay 10. After `mv a b` and `mv b a`, a producer overwrote `a/file`, and `mv a c` followed. `c/file` could not be read, and its copy was refused.

**Cause.** A rename covers the direct overwrites up to its date, and a file takes the date of the first rename after its object was written. That was still the rolled-back one, so the overwrite counted as a later write at the old key.

**Fix.** The task that finds a renamed file back at its key records the last rename's date in the entry, and later lookups skip the dates up to it.
It waits until the store's clock has passed that date, because a rename in the same second would otherwise have no date at all.

**Test.** `ImportTest.renameAfterARollbackTakesAnEarlierOverwrite`. The case of a directory failed when the new date was ignored.

**Cost.** A rollback rewrites each file's entry once, and reads the store's clock once for each batch of files.
