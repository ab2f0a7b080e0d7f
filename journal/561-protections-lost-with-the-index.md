# `recover` lost all protections, and a restore those since the backup

**ID:** the rest of K30. **Found by** a model that read the manual.

**Symptom.** After either command, `rm -r` removed a directory that had been protected.

**Cause.** Protections were only in the index and its backups.

**Fix.** The ownership object has them, [like the revocations](560-revocation-objects-stay.md). The request that finishes a restore adds them to those of the backup.
Either source can be the later, so a path keeps the stricter options, and an `unprotect` after the backup is undone.

The ownership object gets a change only minutes later, so `protect` also [writes an object of its own](770-protection-lost-in-a-restore.md).

**Tests.** `RestoreOfAccessRulesTest.aRecoveryKeepsTheProtections` and `aRestoreKeepsTheStricterOfEachPathsProtections`.

**Cost.** Up to one PUT for each node after a change. Whoever can read the bucket can read the protected paths.
