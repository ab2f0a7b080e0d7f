# A restore hid a producer's file that the old cluster had listed

**ID:** tools-d 1. **Found by** an independent tester (a model), on real processes.

**Symptom.** A producer wrote `events/producer-part`. A client created `events` before the store listed it, and a backup followed within a lag bound. The cluster then listed the file, but every restore of that backup reported it as `hidden`.

**Cause.** The [import of earlier writes](520-new-directory-hides-a-write.md) was pending at the backup's timestamp. So the backup had no entry for the file, and its object was too old to count as written after the backup.

**Fix.** `backup` lists the pending imports before and after it takes its timestamp. At its end it waits for them, reads those directories again, and saves the key and ETag of each file that is at its key.
A restore treats such an object as one that was written after the backup, unless the backup has a file of that name. Each was a listed file after the backup's timestamp, so none had been deleted or renamed away before it.

**A bug of that fix (review-j 2).** An independent tester (a model) renamed a file before the backup's timestamp, and back during the wait. Its key then counted as imported, and the restore listed both names.
The case had been considered, with the wrong guess that the new name would lose its object. A key that is the object key of a file in the backup no longer counts. `aFileThatIsRenamedBackDuringTheBackupKeepsOnlyItsNameInTheBackup` failed without that.

**Rejected on reading.** Repeating the import in the restore needs the tombstones of authoritative and purged directories, which a backup lacks, so it could list a deleted file.
Waiting before the timestamp leaves the same gap for the directories that are created during the wait.

**What remains.** If the directory was also renamed before the backup, the file is restored only once its copy has reached the new key. Otherwise its object is reported and kept.
That needs the later entry itself in the backup, and a later subdirectory can be one that the backup has elsewhere. It was not built. `RestoreTest.aRestoreListsTheUncopiedEarlierWriteOfARenamedDirectory` is expected to fail.

**Test.** `RestoreTest.aRestoreListsTheEarlierWritesOfANewDirectoryExceptTheDeletedOnes` failed without the fix. 300 seeds of `RestoreModelTest` passed with it, as did the tester's script.

**Cost.** A backup that follows a directory's creation in a merged one waits for about a lag bound, and reads that subtree twice. The file has one more field, which earlier commands ignore.
