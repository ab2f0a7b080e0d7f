# Raft library

**Problem.** The index needs many Raft groups per node, linearizable reads, an append conditional on the term, and failover within 2 s.

**Options** (three JVMs, 16 groups, fsync, one 8-core machine, a counter as the state machine, windows of 2 to 4 s).

| | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
| --- | --- | --- |
| 200-byte entries/s, 4,096 outstanding | 140,000 to 160,000 | 22,000 to 33,000 |
| commands/s in batches of 40 | 286,000 | 216,000 |
| failover, slowest group | 0.8 to 1.4 s | 1.0 to 1.5 s |
| linearizable read on a deposed leader | refused, 4 of 4 | stale, 6 of 8 |

MicroRaft was only read: it needs our own log store, transport and codec.

**Wrong guess.** Throughput was expected to decide. With batching both are fast enough, so the stale read decided.

**Decision.** SOFAJRaft, behind our own interface. Both libraries lost committed writes when a voter returned with an old disk, so
ListGuard needs its own restart rule (docs/internals/replication.md).
