# A blocked rename hides later writes under its old path

ID: simulation 4, open. Found by the simulation, in seed 34559.

- **Symptom.** A merged directory was renamed, and the store refused to copy one of its files intact. A producer's later writes under the old path stayed hidden until that copy succeeded. The backlog of one such key said that it had converged.
- **Cause, from the trace and from reading.** The directory's tombstone hides its whole prefix, and is pruned only after every renamed object has left it.
- **Not tried.** It was found too late for a fix. The tombstone could give way to a retained one, which hides only the objects up to its date.
- **Test.** `StoreLimitsTest.blockedRenameHidesNoLaterWriteUnderItsOldPath` is expected to fail. It uses an archived object, and does not check the backlog.
