# A restore hid a directory that had been renamed away and back

**ID:** operator 4. **Found by** an independent tester (a model).

**Symptom.** The directory was empty after the restore, although nobody had changed it since the backup.

**Cause.** It was at its backing prefix again, so the backup left its files to the store, and the restore dropped its cutoff. The first rename's retained tombstone then hid them.

**Fix.** A directory with a cutoff is treated like any renamed one: the backup names its files, and it is restored as authoritative, as the old cluster would have made it.

**Tests.** `RestoreTest.aDirectoryThatWasRenamedAwayAndBackKeepsItsFiles` and `RestoreModelTest`. **Cost.** The backup has those entries.
