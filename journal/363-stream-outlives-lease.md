# An open stream failed if the index stalled past its lease

ID: K26. Found by: the journal (entry 090).

- **Symptom.** `close()` failed with `LEASE_EXPIRED`.
- **Cause.** Only `put` uploaded again under a new lease, although a stream of one part still has its bytes too.
- **Fix.** Both use `FileCreator.createFile`.
- **Attempts and limits.** A longer stream no longer has its parts, and fails without publishing. Deferring revocations after an outage was not built.
- **Test.** `ClientFailureIT.streamOfOnePartIsUploadedAgainAfterItsLeaseExpired`. The open part is `streamOfTwoPartsSurvivesTheExpiryOfItsLease`. Both inject the index's refusal.
- **Cost.** None.
