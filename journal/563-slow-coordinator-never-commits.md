# A slow node committed no transaction over several partitions

**ID:** K23. **Found by** a model that read journal 014.

**Symptom.** If a node needed over 1.5 s from its prepare to its commit, the partitions aborted every attempt, and the call ended as `OVERLOADED`. This was shown in the simulated cluster.

**Cause.** The lock timeout was fixed, so a retry could not succeed while the delay lasted.

**First fix, and what it broke (P52).** After such an abort, the node's transactions asked for 6 s during the next 30 s. A coordinator that then fell silent, on a node that answered pings, kept its locks for 6 s instead of the promised 1.5 s.

**Fix.** Locks always time out after 1.5 s of silence. In those 30 s the coordinator renews them every 250 ms, to a total of 6 s. The renewal's timer does not wait in the node's queues,
and the partition neither queues nor logs it. Renewing every transaction was rejected: one that waits for a lost partition would block other writers four times as long.

**Tests.** `LockTimeoutTest.coordinatorThatIsSilentAgainIsAbortedAfterTheBaseTimeout` failed with the first fix. `coordinatorThatIsAlwaysSlowerThanTheBaseTimeoutCommitsItsRetry` failed without the renewals.
It had paused the coordinator for 3 s, which is the other test's history with the opposite result. It now pauses it for 0.9 s at each of four prepares.

**Cost.** In those 30 s, four requests a second to each partition of a slow transaction. A node that sends nothing for 1.5 s in every attempt, or needs over 6 s, commits nothing. Calls on saturated machines still time out.

**Open (K23).** No fix of the first case keeps P52, which demands an abort in the same history. `coordinatorThatIsSilentInEveryAttemptCommitsItsRetry` is expected to fail.
Renewals that have reached their limit do not start again for the second prepare of a split.
