# A closed client's store calls retried for 2 minutes

ID: connectors 13. Found by: an independent tester (a model).

- **Symptom.** A put ended 121 s after `close()`.
- **Cause.** The retry loop did not know that its client was closed.
- **Fix.** `close()` stops the retries, also on a store that other clients share.
- **Test.** `ClientFailureIT.closedClientDoesNotRetryAStoreRequest`.
- **Cost.** None.
