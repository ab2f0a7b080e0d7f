# A slow node committed no transaction over several partitions

**ID:** K23. **Found by** a model that read journal 014.

**Symptom.** If a node needed over 1.5 s from its prepare to its commit, the partitions aborted every attempt, and the call ended as `OVERLOADED`. This was shown in the simulated cluster.

**Cause.** The lock timeout was fixed, so a retry could not succeed while the delay lasted.

**Fix.** After such an abort, the node's transactions ask for 6 s during the next 30 s. A node that misses a ping still loses its locks at once.

**Test.** `LockTimeoutTest` pauses the coordinator for 3 s at each prepare.

**Cost.** In those 30 s, a lock whose release is lost blocks its names for up to 6 s. A node that needs over 6 s still commits nothing, and calls on saturated machines still time out.

**What it broke.** P52 promises an abort after 1.5 s, and a partition cannot tell a slow coordinator from a silent one while its node answers pings.
`LockTimeoutTest.coordinatorThatIsSilentAgainIsAbortedAfterTheBaseTimeout` is expected to fail. The fix stays, because without it such a node commits nothing.
