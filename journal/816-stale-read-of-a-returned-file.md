# A returned file is read with bytes that an overwrite has replaced

ID: review-l 3, open. Found by an independent tester (a model).

- **Symptom.** After a rename away and back, a producer overwrote the file. Reads returned the earlier bytes for over L, and for over 2 L after another rename, where P28 allows only a failure. They were right by about 3 L.
- **Cause, by reading.** `DirectChanges.supersedes` ignores a write after the cutoff of the first rename's fallback copy, so a reader gets that copy.
- **Not tried,** for lack of time. A write outside the file's `KeyAbsence` should supersede the copy, as it does for attributes.
- **Test.** `FallbackCopyTest.returnedFileServesNoBytesThatAnOverwriteHasReplaced` is expected to fail.
