# `restore` accepted another bucket's backup

**ID:** tools 5. **Found by** an independent tester (a model).

**Symptom.** A staging cluster's backup was restored on the production bucket. Converged files moved to lost+found.

**Cause.** Nothing compared the backup's cluster with the bucket's owner.

**Fix.** The ownership object lists the last 64 earlier owners. Before the takeover, the backup's cluster must be the owner or one of those. An id of the bucket in the header
was rejected, because existing backups lack it. A bucket without any ownership object accepts every backup.

**Tests.** `RestoreTest.theBackupOfAnotherBucketIsRefusedBeforeTheTakeover` and `theBackupOfAnEarlierOwnerIsAccepted`.

**Cost.** An owner that an earlier release restored lists no predecessor. To use a predecessor's backup, write the empty object that the error names.
