# core-b 1: A failed read removed the entry of a rewritten file

**Bug.** Found by an independent tester (a model). A producer deleted and rewrote an imported file, a client read it, and the file was unlisted until the next import.

**Cause.** A failed read that finds a later object queues its second check without a delay (entry 471). That check's LIST could still show the delete, and an absent object removed the entry.

**Fix.** Such a task is marked, and may only replace the entry. If it finds no object, or an older one, it queues a check a lag bound later.

**Test.** `DirectWriteLossTest.staleAbsenceAfterAFailedReadRemovesNoEntry` failed before the fix.

**Cost.** In that case reads fail for one more lag bound.
