# A returned file is read with bytes that an overwrite has replaced

ID: review-l 3, fixed. Found by an independent tester (a model).

- **Symptom.** After a rename away and back, a producer overwrote the file. Reads returned the earlier bytes for over L, and for over 2 L after another rename, where P28 allows only a failure. They were right by about 3 L.
- **Cause, by reading.** `DirectChanges.supersedes` ignores a write after the cutoff of the first rename's fallback copy, so a reader gets that copy.
- **Fix.** A write outside the file's `KeyAbsence` supersedes the copy while the entry has a pending rename. Without one, the entry may be another file's.
- **Failed attempt.** That alone failed all six cases of the test. The read waited until the entry had the new version, and then took the copy, as a reader that was open before an overwrite may.
  So the reply now says that the version is superseded, and that open file never uses a copy again. Older clients ignore the field.
- **Test.** `FallbackCopyTest.returnedFileServesNoBytesThatAnOverwriteHasReplaced` failed before the fix.
