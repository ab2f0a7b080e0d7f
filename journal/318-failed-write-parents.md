# A failed write left a directory

ID: gateway 8. Found by: an independent tester (a model).

- **Symptom.** `day=1/` stayed listed, and the job's commit answered 412.
- **Cause.** Parents were created at 8 MiB or before a refused commit.
- **Fix.** They are created at the commit, never for `If-Match`, and `MissingParents` removes them after a failure. A gateway that dies between the two steps still left them, until entry 822.
- **Mistake.** The first version removed every parent that a lookup had found missing. A reviewer (a model) showed that it deleted another client's `mkdir`. It now removes only directories that the request created, by id.
- **Test.** `GatewayRequestsIT.failedWriteLeavesNoDirectory`, `EmptyParentsTest.failedRenameKeepsAParentThatAnotherClientCreated`.
- **Cost.** A put whose lease expired answers 503 instead of uploading again.
