# Concurrent transfers exhausted a gateway's heap

ID: gateway 3. Found by: an independent tester (a model).

- **Symptom.** `OutOfMemoryError` with 1,000 transfers.
- **Cause.** Body and download buffers were outside the budget.
- **Fix.** Bodies, parsed documents, copies, downloads and listing responses are charged to it.
- **Mistake.** A reviewer (a model) blocked all transfers with 400 unread downloads. Idle downloads are now disconnected after 20 s while the budget is over half full.
- **Test.** `GatewayRequestsIT.unreadDownloadsAreDisconnectedOnceTheyFillTheBudget`. Without the idle timeout, its copy got 503 for two minutes and the test failed.
- **Cost.** In one run of 1,500 interleaved transfers without retries, 1,389 puts of 900 KiB and 1,056 downloads of 2 MiB got `SlowDown`.
