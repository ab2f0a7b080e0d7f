# An abandoned gateway request undid later calls

ID: gateway 1. Found by: an independent tester (a model).

- **Symptom.** With one store node paused, a client retried a put and renamed its directory. The first attempt then committed, and the file was under both names.
- **Cause.** A request outlived its connection, and committed without a condition.
- **Fix.** `RequestGuard` takes a timestamp when the head arrives, and sends no mutation after a disconnect. `GuardChecker` refuses a mutation, and the creation of its parents, if the slot history shows a later change of the key or a move of an ancestor. Deletes of absent keys and marker calls change no slot, so they are logged separately. Unconditional puts and copies are ordered by arrival. `StallMonitor` dates a request that is read after a pause before it.
- **Rejected without being built.** A condition on the ETag misses a put and delete of an absent key, and one on the slot's version fails at each copy or prune. Letting the first commit win would let the abandoned put replace the live one.
- **Mistakes.** The first version did not log its refusals, so a resent mutation could have conflicted with itself. A reviewer (a model) showed that a slow authentication made the timestamp late, which is now a 503, and that 128 of 160 concurrent copies to one key failed.
- **What remains.** A request that a proxy holds back whole, and then delivers on an open connection, is the same input as a new request from a client with a slow clock. Only a retry token (entry 313) tells them apart. A client that leaves silently within about 1 s is not covered.
- **Test.** `GatewayRequestsIT.delayedRequestUndoesNoLaterCall`, `RequestGuardTest`, `MutationGuardTest`. The tester's script passes for 12 of 12 writers. What remains is `GatewayRequestsIT.requestThatAProxyDeliversLateUndoesNoRename`, which is expected to fail.
- **Cost.** Two timestamp rounds and at least three more reads for each mutation; not timed. A delete of an absent key and a marker call write once more. Other concurrent calls on one key get 503: in the reviewer's run, 92 of 160 alternating puts and deletes of one marker by 16 threads failed after boto3's retries, and 28 in a later run. None failed before this fix (`GatewayRequestsIT.markerPutSucceedsBesideItsDelete`).
  That 503 stays, because a 200 would trade a retryable refusal for a put that is never visible.
- **Overlapping puts (s3-tests 1, open).** Three tests of Ceph's s3-tests, `test_atomic_dual_write_*`, passed before this fix and now fail. A put sends its head, a second put of the key gets 200, and the first then ends and gets 200. A read returns the second's bytes, and the tests expect the first's.
  An independent reader (a model) found neither a refusal nor a fault of the tests' client. The history is linearizable, with the first put just before the second, but it differs from this gateway's earlier behavior, and s3-tests does not mark it as failing on AWS.
  `GatewayRequestsIT.overlappingPutThatEndsLastWins` is expected to fail. It sends the same requests as `delayedRequestUndoesNoLaterCall` for two puts, where the first is an abandoned attempt and must lose, so no gateway can pass both.
