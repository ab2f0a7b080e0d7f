# tools-d 2: A restore removed a renamed file that had a fallback copy

**Bug.** Found by an independent tester (a model). A producer overwrote an imported file, a client renamed it, and the producer wrote the old key again.
The index was lost before the copy to the new key. The restore removed the file, and put its bytes in lost+found.

**Cause.** The entry still had the ETag from before the overwrite. The fallback copy had the overwrite's bytes, and so its origin. The restore looked only for the entry's origin.

**Fix.** A backup has the rows of the fallback copies of renamed versions. If a file has no other object, the restore selects a row as the reconciler does, and takes any staging object of that version's origin.
That also finds the object of a file that left its fallback copy for another staging key after the backup, because its new key was blocked. The file is reported as `replaced`.

**What remains.** A backup of an earlier release has no such rows.

**Test.** Both cases of `RestoreOfPendingCopiesTest.renamedFileIsRestoredFromTheCopyOfAnOverwriteThatItsEntryMisses` failed before the fix. The tester's script passes.

**Cost.** One more field in a backup's row pages, and one more scan of each partition.

## A restore preferred a stale fallback copy

**Bug.** A lead of the same tester, reproduced in a simulated cluster. The store did not show an overwrite yet when its file was renamed, so the fallback copy read the earlier version. A restore gave the file those bytes.

**Fix.** An object with other bytes at the old key comes first if the rename covers it, and it was not written before a rollback (`KeyAbsence`). The fallback copy then goes to lost+found.

**Test.** `renamedFileIsRestoredWithAnOverwriteThatItsFallbackCopyMissed` failed before the fix. `renamedFileIsRestoredWithoutAWriteFromBeforeItsRollback` passed before and after.
