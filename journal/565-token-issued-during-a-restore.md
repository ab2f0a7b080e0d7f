# A revoked `initial-admin` issued a lasting token during a restore

**ID:** tools-b 3, part of K30. **Found by** an independent tester (a model).

**Symptom.** The revoked token ran `token create` on the new cluster before the restore ended. The new token stayed valid, and ran `rm -r`.

**Cause.** An empty index lists `initial-admin`, and the end of the restore kept every active token.

**Fix.** If the end of the restore revokes `initial-admin`, it also drops the tokens that the new cluster has issued. The index does not record who issued a token, so those from `--config` go too.

**The rest of K30.** The revoked token stayed valid until the restore ended, and could manage tokens and nodes or run the restore. Now a cluster that has never owned the bucket
reads the revocations from it, and refuses such a token's admin and restore requests. `restore` and `recover` take `--config`, so the refusal comes before the takeover and has a remedy ([tools 9](390-revocations-after-backup.md)).
That fix first read only other clusters' ownership objects, so an emptied index with its old incarnation accepted the token (review-e 1, found by an independent tester, a model). It now reads its own too.

A cluster of an earlier release that was never upgraded has left its revocations only in its backups. Its bucket is the same whether or not the token was revoked, so no fix exists before the restore, and the token works until the restore ends.
`anInitialAdminThatAnEarlierReleaseRevokedIsRefusedBeforeTheRestore` is marked as expected to fail.

**Tests.** `RestoreOfAccessRulesTest.aTokenThatTheRevokedInitialAdminMayHaveIssuedEndsWithTheRestore`. The four cases of `aRevokedInitialAdminIsRefusedBeforeTheRestore` failed without the second fix.

**Cost.** Such tokens must be issued again. Until a cluster first owns the bucket, admin requests with an initial token need the store: up to two LISTs and one GET a second on each node.
