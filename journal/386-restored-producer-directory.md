# A restore made a producer's directory authoritative

**ID:** operator 8. **Found by** an independent tester (a model).

**Symptom.** A producer wrote to a directory that had been renamed away shortly before the backup. After the restore, its earlier and later files stayed hidden.

**Cause.** A directory that only the bucket had, under a tombstone, was created without a backing prefix. The old cluster would have merged it after the prune.

**Fix.** It is restored as merged. Each older name in it gets the removal of that tombstone, and its prefix the retained tombstone that the prune would have left.
A first version also created the directory for those tombstones alone, which brought deleted directories back. Three tests showed that.

**Test.** `RestoreTest.aProducersDirectoryUnderATombstoneStaysMerged`. **Cost.** Listings of such a directory ask the store until it is imported.
