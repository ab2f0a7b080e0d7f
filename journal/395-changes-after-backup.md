# A restore undoes changes that are in neither the backup nor the bucket

**ID:** K14, and the first half of K7. **Found by** a model that read the manual and the journal.

Open. Two histories have the same backup, taken while `/d/f` exists:

1. Nothing else happens, and the index is lost. The restore must list the file.
2. A client deletes the file, and the index is lost before the reconciler deletes the object. The restore must not list it.

The bucket is the same in both, so no restore is right in both. The same holds for an empty file without an object, and for a call that a replaced cluster
acknowledges before the store shows it the takeover, which can take a lag bound however often it checks.

Only a second log of every mutation, written to the bucket before the reply, would separate them. Every mutation would then depend on the store. It was not built.
`RestoreTest.aDeleteThatFollowsTheBackupSurvivesTheRestore` is marked as expected to fail.
