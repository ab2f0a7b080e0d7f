# A token from after the backup could not be revoked

**ID:** operator 7. **Found by** an independent tester (a model).

**Symptom.** After a restore with the old `cluster.secret`, `token revoke` did not know the token, and the token still ran `rm -r`.

**Cause.** Every signed token was valid unless it was revoked, and only listed tokens could be revoked.

**Fix.** A token must be listed, on the client port, on the HTTP port and as the user of a gateway's key pair. A node that does not know a token
reads the list before it refuses, so a new token works at once on every node. Allowing any id to be revoked was rejected, because the operator
cannot find out which ids exist.

**Tests.** `RestoreOfAccessRulesTest.aSignedTokenThatTheClusterDoesNotListIsRefused` fails without the fix. `BackupIT` issues a token after its backup. Its check before the restore now uses `initial-admin`, because the backup's tokens are not listed yet.

**Cost.** One index read for each request with an unlisted token. A restore must be started with `initial-admin` or a token of the new cluster.
