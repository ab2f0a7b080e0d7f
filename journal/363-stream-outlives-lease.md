# An open stream failed if the index stalled past its lease

ID: K26. Found by: the journal (entry 090).

- **Symptom.** `close()` failed with `LEASE_EXPIRED`.
- **Cause.** Only `put` uploaded again under a new lease, although a stream of one part still has its bytes too.
- **Fix.** Both use `FileCreator.createFile`.
- **Longer streams.** They no longer have their parts, so their lease must survive. Cluster time stops while the sequencer has no leader, so a stop of the whole index expires no lease: a first test of that passed without a fix.
  It does advance while the nodes refuse calls in a store outage. A node now revokes a lease only after it has served the lease's partition for a third of a lease (`RevocationDelay`).
- **What remains.** A client that cannot reach a serving index for the rest of its lease sends it the same requests as one that has died, whose upload must be collected. Its longer streams fail without publishing.
- **Test.** `ClientFailureIT.streamOfOnePartIsUploadedAgainAfterItsLeaseExpired`. The open part is `streamOfTwoPartsSurvivesTheExpiryOfItsLease`. Both inject the index's refusal.
  `ReconcilerTest.leaseThatExpiresWhileTheIndexRefusesClientsCanBeRenewedAfterwards` failed without the delay.
- **Cost.** After an outage or a change of leader, abandoned uploads are collected up to a third of a lease later, 2 minutes by default.
