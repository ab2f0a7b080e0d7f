# A restore made revoked tokens valid, or revoked its own

**ID:** K30, tools 9. **Found by** a model that read the manual, and by an independent tester (a model).

**Symptom.** With the old `cluster.secret`, a token that was revoked after the backup worked again. And if `initial-admin` had been revoked before the backup, `restore` took the bucket over and then failed.

**Cause.** Revocations were only in the index and its backups, and the restore imported them as its second request.

**Fix.** `token revoke` also writes an empty object under `.listguard/revocations/`. The request that finishes a restore or a recovery imports those and the backup's tokens.

Later fixes [remove those objects again](560-revocation-objects-stay.md) and [keep the protections](561-protections-lost-with-the-index.md).

**Tests.** `RestoreOfAccessRulesTest.aRevocationAfterTheBackupSurvivesTwoRestores` and `theBackupRevokesNoTokenBeforeTheLastRequestOfTheRestore` fail without the fix. `BackupIT` revokes one token before its backup and one after it.

**Cost.** One object for each revoked token. During a store outage the revocation applies, but the command exits with 3.
