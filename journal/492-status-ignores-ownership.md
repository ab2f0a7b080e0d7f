# `status` reported "Available" while every call was refused

**ID:** tools 11. **Found by** an independent tester (a model).

**Symptom.** During a store outage longer than `reconciler.ownership-grace`, or after a takeover, `status` exited with 0 and `ls` failed.

**Cause.** The status checked only the groups' quorums.

**Fix.** It also runs the ownership check that calls must pass. `/ready` keeps its documented meaning, because `cluster start` and load balancers must reach a cluster that waits for its restore.

**Test.** `BackupIT.aBackupUnderLoadIsRestoredWithNoObjectLost` runs `status` before the restore.

**Cost.** If the store does not answer, `status` can take 3 s longer.
