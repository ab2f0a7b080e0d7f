# A rewrite of the same bytes is deleted after a rename back

ID: simulation 5. Found by the simulation, in seeds 0 to 99,999 at 6dec016: 5984, 41969, 50147, 70406, 71816 and 81005.

- **Symptom.** A file or its directory was renamed, a producer wrote the same bytes with other attributes at the old key, and the file was renamed back, in most seeds followed by another rename.
  The reconciler deleted the producer's object over L after its write. In seed 81005 that write followed the rename back. Five of the six are empty `_SUCCESS` files.
- **Cause.** Since entry 616 the file keeps its own version, so the producer's must stay. The release of the old key still covered every version with the file's ETag up to the last rename.
  Seed 81005 had a second cause. A returned file was being restored to a staging key when the producer wrote and a client renamed the directory. The release took the date of that rename, although the copy preceded it.
- **Fix.** A release names the dates that it keeps: those of the file's `KeyAbsence` and, if a rename followed the copy's start, all up to that rename. Such an object is treated as one with other bytes is: it stays, hidden, and `await-converged` names it.
  The fallback copy of a further rename can have read that write, so of two copies of one version the file takes the first rename's.
- **Wrong guess.** The first idea, `KeyAbsence` alone, does not cover the history of seed 81005.
- **Tests.** In `FallbackCopyTest`, the four cases of `rewriteOfTheSameBytesSurvivesARollbackAndARename` and `rewriteOfTheSameBytesAfterTheRestoreStartedSurvivesARename` failed before the fix.
  All six seeds pass with only the change to the release.
- **Cost.** Two stored fields, which are set only for such a file. An operator must remove or rewrite the kept object.
- **The run's other failures.** Seed 34559 is entry 632. Seeds 9488 and 42110 have the history of entry 702.
