# An open file had no grace period after its copy

ID: connectors 14. Found by: an independent tester (a model).

- **Symptom.** A read failed 88 ms after an overwrite, with L = 5 s.
- **Cause.** The reader knew only the deleted staging key, and the index no longer named the copy.
- **Fix.** It then reads its path's key, conditional on the ETag that it opened.
- **Attempts and limits.** Still open if the copy has another ETag, as after a multipart upload. Length and stamp cannot tell that copy from its successor's, so the read fails.
- **Test.** `OpenFileTest.readsTheCopyOfAReplacedFileWhoseStagingObjectIsDeleted`.
- **Cost.** One more store request before such a read fails.
