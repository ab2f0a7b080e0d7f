# A rewrite of the same bytes is deleted after a rename back

ID: simulation 5, open. Found by the simulation, in seeds 0 to 99,999 at 6dec016: 5984, 41969, 50147, 70406, 71816 and 81005.

- **Symptom.** A file or its directory was renamed, a producer wrote the same bytes with other attributes at the old key, and the file was renamed back, in most seeds followed by another rename.
  The reconciler deleted the producer's object over L after its write. In seed 81005 that write followed the rename back. Five of the six are empty `_SUCCESS` files.
- **Cause, from the traces and from reading.** Since entry 616 the file keeps its own version, so the producer's should stay. The release of the old key still covers every version with the file's ETag up to the last rename.
  The same seeds had no such failure at 508f68f, where the file took the later version.
- **Not tried.** The release could exclude the dates of `KeyAbsence`. Entry 616 stays, because without it such a file loses its bytes.
- **Test.** `SimulationTest.rewriteOfTheSameBytesSurvivesARenameBack` is expected to fail.
- **The run's other failures.** Seed 34559 is entry 632. Seeds 9488 and 42110 have the history of entry 702.
