# Revocation objects stayed in an idle bucket

**ID:** P19. **Found by** a model that compared the manual with the list of promises.

**Symptom.** The fix of [K30](390-revocations-after-backup.md) left one object for each revoked token, and G8 had been reworded to allow that.

**Cause.** Nothing else outside the index recorded a revocation.

**Fix.** Each ownership check copies new revocations into the ownership object, and a takeover inherits them. A revocation's own object is deleted once that version is
two lag bounds and three request windows old, and no other owner is listed. By then no takeover and no other node can still act on an earlier version. G8 has its former wording.

Writing only the ownership object was rejected: a takeover within a lag bound would read the earlier version. Deleting only the objects of expired tokens would have kept those without an expiry.

**Tests.** `RestoreOfAccessRulesTest.aRevocationLeavesNoObjectInAnIdleBucket` and `aRevocationAfterTheBackupSurvivesTwoRestores`.

**Cost.** Each node's check reads two index rows, and lists one more prefix if a token was ever revoked or the cluster was restored.
An old cluster that rewrites its object just after a takeover makes `restore` fail with two ownership objects, and the command must be repeated.
