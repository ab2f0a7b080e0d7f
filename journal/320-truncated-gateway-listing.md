# A missing later page ended a listing silently

ID: a lead of the history report. Found by: an independent tester (a model), by reading.

- **Symptom.** Not reproduced on real processes. With a fake index, `NOT_FOUND` on a later page gave a final empty page.
- **Cause.** Every page treated a missing directory as empty.
- **Fix.** Only the first does; a later one answers `InvalidRequest`.
- **Test.** `IndexFailureTest.laterPageOfAMissingDirectoryIsNotTheEnd`.
- **Cost.** None.
