# K23: Locks stayed after a commit request had failed

An independent tester (a model) noted it from reading. In the simulated cluster, a transaction of 60,000 slots still had all its locks 5 s after its commit request had failed.

**Cause.** The coordinator resolved nothing in that case. Partitions abort a transaction only at its timeout, which grows with its size, so the batch's own retry and all other writers of its names conflicted until then.

**Fix.** The coordinator asks the sequencer to abort, which returns the commit if there is one, and resolves the partitions with that outcome. It repeats this until the locks would time out.

**Test.** `BatchLockTest.locksEndSoonAfterACommitRequestHasFailed`.

**Cost.** One sequencer request per failed commit, repeated every 1.5 s or more.

**What remains.** On a node that is short of CPU, calls can still fail with a true error. A small transaction's locks keep their timeout of 1.5 s.
