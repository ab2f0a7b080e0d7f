# Each attempt of a rename made its own fallback copy

**Bug.** A lead of an independent tester (a model), whose bursts of renames timed out on starved nodes. A slow copy caused hedged attempts, and each started the same copy again.

**Cause.** A copy had a row only after its acknowledgement.

**Fix.** The row is written with the claim, is pending until the acknowledgement, and is deleted if the request fails. Another attempt waits for a pending copy for half of its own wait, and then makes its own, because the first node may have failed.

**Tests.** `FallbackCopyTest.hedgedAttemptsShareOneCopy` failed before the fix. `hedgedAttemptReplacesACopyThatStalls` passes with and without it, and guards the takeover.

**Cost.** One more row write for each copy. After a node's failure, the copies that it had claimed start up to a third of the client's timeout later.
