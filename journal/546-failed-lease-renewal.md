# One failed renewal could end an upload lease

ID: K26. Found by: a model that read the client.

- **Symptom.** After an outage of 20 s, the next renewal came a whole interval later.
- **Cause.** An upload can join a lease with two thirds left, and renews it after each third. If the first renewal failed, the second came at the expiry.
- **Fix.** A failed renewal is retried after a tenth of the interval.
- **Test.** `RetryTest.renewalThatAShortOutageFailsIsRetriedBeforeTheNextOne`.
- **Cost.** More renewals during an outage, one at a time for each upload.
- **What remains.** A client that cannot renew for the rest of its lease looks the same as one that has died, and the stream of several parts still fails (entry 363).
