# A retried conditional delete left its parents

ID: a lead of the gateway report. Found by: an independent tester (a model), by reading.

- **Symptom.** After a 500, the retry answered `NoSuchKey` and left an empty directory.
- **Cause.** Only a successful conditional delete or rename removed parents.
- **Fix.** Every one does, on condition that the parent recently had that child.
- **Test.** `EmptyParentsTest.retriedConditionalDeleteRemovesTheRemainingParents`.
- **Cost.** One more index read for each removed parent.
