# A second completion committed the parts of the first

ID: gateway 4. Found by: an independent tester (a model).

- **Symptom.** After a refused completion, the next answered 200 with the earlier parts, even after an abort.
- **Cause.** Any object at the staging key counted as the result, and an abort left its lease valid.
- **Fix.** The object's ETag must be that of the listed parts. An abort first revokes the lease.
- **Test.** `GatewayRequestsIT.refusedCompletionLeavesOnlyItsOwnPartListUntilAnAbort`.
- **Cost.** Another part list needs a new upload. On a store with another multipart ETag formula, so does any repeat of an uncommitted completion. An abort needs a quorum.
