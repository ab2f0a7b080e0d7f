# The runbook's secret rotation disabled key pairs, or left no token

**IDs:** operator 12, tools 8. **Found by** two independent testers (models).

**Symptom.** After the runbook's steps for a leaked `cluster.secret`, every key pair got 403. If `initial-admin` had ever been revoked, no token worked at all.

**Cause.** The runbook's command for the gateway's token lacked `--gateway`. And `initial-admin` was the only token that could be derived from the secret, while its revocation outlives the secret.

**Fix.** The runbook has the option. `token create --config FILE` authenticates with a node's settings file, as `node confirm-disk` does.

**Test.** `BackupIT` reads both commands from the runbook. It revokes `initial-admin`, issues the gateway's token with `--config`, and reads the key pairs with it.
It fails if the runbook lacks `--gateway`, and failed with "Token 'initial-admin' is revoked" when `--config` was ignored. The script of tools 8 passes since it was adapted to `--config`. **Cost.** None.
