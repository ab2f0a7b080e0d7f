# A revoked `initial-admin` issued a lasting token during a restore

**ID:** tools-b 3, part of K30. **Found by** an independent tester (a model).

**Symptom.** The revoked token ran `token create` on the new cluster before the restore ended. The new token stayed valid, and ran `rm -r`.

**Cause.** An empty index lists `initial-admin`, and the end of the restore kept every active token.

**Fix.** If the end of the restore revokes `initial-admin`, it also drops the tokens that the new cluster has issued. The index does not record who issued a token, so those from `--config` go too.

**Open.** The revoked token is still valid until the restore ends, and can manage tokens and nodes or run the restore. Nodes could read the revocations from the bucket at their start,
but a backup of an earlier release has revocations that the bucket lacks, and the documented restore starts with that token ([tools 9](390-revocations-after-backup.md)). That was not tried.

**Tests.** `RestoreOfAccessRulesTest.aTokenThatTheRevokedInitialAdminMayHaveIssuedEndsWithTheRestore`. `aRevokedInitialAdminIsRefusedBeforeTheRestore` is marked as expected to fail.

**Cost.** Such tokens must be issued again.
