# A restore gave a returned file a producer's later bytes

ID: review-l 1, partly open. Suspected by a model that read `FileLocator`, and reproduced by an independent tester (a model).

- **Symptom.** A producer's file was renamed, its old key was overwritten, and it was renamed back. If the backup preceded the check of that key, the restore listed the file with the later bytes, and moved its own to `lost+found`.
- **Cause.** A file at its own key followed whatever object was there.
- **Fix.** If the object's date is in the file's `KeyAbsence`, the file takes its fallback copy, and the object stays hidden at its key.
- **Failed attempts.** The first looked for the copy before the restore had listed the staging objects. The second moved the producer's object to `lost+found`, because the key counted as owned at any date.
- **What remains.** If the key was deleted instead, the restore omits the file, and its bytes go to `lost+found`. A client's delete after the backup also leaves an empty key and a fallback copy, so taking the copy could bring a deleted file back. That was not built.
- **Test.** `RestoreOfPendingCopiesTest.returnedFileIsRestoredWithItsOwnBytes` failed before the fix. `returnedFileIsRestoredAfterADeleteOfItsKeyInBetween` is expected to fail.
- **Cost.** No store request.
