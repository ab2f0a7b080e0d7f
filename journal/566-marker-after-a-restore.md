# A renamed directory lost its producer's marker in a restore

**ID:** a lead of the operator report. **Found by** an independent tester (a model), who saw it once.

**Symptom.** A directory with a producer's marker was renamed just before the backup. After the restore, the gateway no longer listed the marker.

**Cause.** Until the reconciler [marks the entry](410-producer-marker-after-a-rename.md), only a row records that marker, and the backup omitted that row.

**Fix.** A directory's pages say whether it has such a marker. If the directory has left its prefix, the restore marks its entry.

**Test.** `RestoreTest.aProducersMarkerStaysExplicitIfItsRenameWasPending`, for a merged and an imported directory.

**Cost.** A backup reads one more row range for each directory that came from the store.
