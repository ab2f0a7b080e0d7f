# An overwrite between two renames back stays hidden

ID: review-l 2, open. Found by an independent tester (a model).

- **Symptom.** A file was renamed away and back, overwritten at its key by its producer, and renamed away and back again, all within L. It kept its earlier bytes (P28).
- **Cause, by reading.** `KeyAbsence` joins several absences into one interval, which covers the time that the file spent at its key.
- **Not tried,** for lack of time. An entry would have to keep each interval.
- **Test.** `FallbackCopyTest.overwriteBetweenTwoRollbacksIsFollowed` is expected to fail.
