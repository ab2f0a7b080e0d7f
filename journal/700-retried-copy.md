# A retried copy was refused after it had been applied

ID: clients-c 6. Found by: an independent tester (a model).

- **Symptom.** The reply to a CopyObject was lost, and its source was deleted or overwritten before the SDK's retry. The retry answered 404 or 412, although the copy existed.
- **Cause.** The retry token of entry 313 was checked only at the commit, and a copy reads its source first.
- **Fix.** A copy that fails with a status below 500 looks its token up, as a refused commit does, and returns the recorded ETag.
- **Test.** `GatewayRequestsIT.retriedCopySucceedsAfterItsSourceChanged` failed before the fix, in both cases.
- **Cost.** One more read of the index for a refused copy, or two if its commit was refused.
