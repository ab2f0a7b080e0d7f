# A restore undoes changes that are in neither the backup nor the bucket

**ID:** K14, and the first half of K7. **Found by** a model that read the manual and the journal.

Open, and no fix exists. Two histories have the same backup, taken while `/d/f` exists:

1. Nothing else happens, and the index is lost. The restore must list the file.
2. A client deletes the file, and the index is lost before the reconciler deletes the object. The restore must not list it.

The bucket is the same in both, so no restore is right in both. The same holds for an empty file without an object, and for a call that a replaced cluster
acknowledges before the store shows it the takeover, which can take a lag bound however often it checks.

A log of every mutation in the bucket, written before the reply, does not separate them. P48 promises to acknowledge that delete during a store outage.
If the store is down from before the delete until the index is lost, nothing that the old cluster does can make the two buckets differ.
For the same reason, a cluster that cannot reach the store must go on acknowledging for two minutes, whether the store is down or a takeover has begun.

`RestoreTest.aDeleteThatFollowsTheBackupSurvivesTheRestore` is marked as expected to fail.
