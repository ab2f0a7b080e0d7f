# An open file had no grace period after its copy

ID: connectors 14. Found by: an independent tester (a model).

- **Symptom.** A read failed 88 ms after an overwrite, with L = 5 s.
- **Cause.** The reader knew only the deleted staging key, and the index no longer named the copy.
- **Fix.** It then reads its path's key, conditional on the ETag that it opened.
- **Copies with another ETag.** A multipart file's copy has one, so that read still failed. The switch to such a copy now stores both ETags in the key's ownership row, which stays until the key is deleted.
  The reader asks the index for the copy's ETag, and then reads the copy or its fallback copy.
- **Gap.** The first version asked only for a file at a staging key. An independent tester (a model) opened a renamed file at its old key (review-h 2). Any reader whose object is not at its path's key now asks.
- **Rejected from reading.** The copy's stamp has 32 bits of its origin's hash, so a HEAD could identify it. But a producer that rewrites an object with its metadata keeps the stamp, and the reader would get those bytes.
- **Test.** `OpenFileTest.readsTheCopyOfAReplacedFileWhoseStagingObjectIsDeleted` and `readsACopyWithAnotherEtagAfterTheFileIsReplaced`. Each of the five cases of `IdleReaderTest` failed without its fix.
- **Cost.** One more store request before such a read fails, and one more row write for each copy with another ETag. Copies that an earlier version made, and older clients, do not get the second fix.
