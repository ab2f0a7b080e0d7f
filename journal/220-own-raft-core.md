# A Raft core that the node drives (not adopted yet)

**Problem.** At 5,000 listings/s with the full background load, the index used about 15 of 32 vCPUs, mostly for thread wake-ups and cache misses. There were about 70,000
wake-ups a second over three nodes, of 35 to 60 µs each. At c5a2355 the client loops took 4.2 cores, the workers 2.6, the peer loops 2.0, the apply threads 1.15, the
log 0.9 and compaction 0.55. SOFAJRaft has three queue threads per group and makes one call per group and follower, and entry 031 had found no way to remove them.
It also needed our own election driver (030) and a detector for a stalled replicator (036), and could not run in a simulation.

**Decision.** SOFAJRaft stays. The new core saved 7 to 13% of the index's CPU in runs with 10% noise, a review found two safety defects in it (entry 221), and it has had no
long fault run. It is kept as six commits in `experiments/replication/own-raft-core.patch`, with its tests, fixture and docs. The patch applies to e40e1c3, with `git am` or `git apply`.
The files named below and in entry 221 are in that patch.

## Design

| choice | reason |
| --- | --- |
| The protocol is a state machine with no threads or clock. | It runs in a seeded simulation (entry 221). |
| One event loop runs all groups and both ends of their connections. | A message wakes one thread. An iteration makes one call per node and starts one sync. |
| A partition's entries wait for the next write, and the sequencer's do not. | They could not be synced sooner, and every operation waits for the sequencer. |
| Another thread writes the log. | A slow disk must not stop votes and heartbeats, and two followers can commit without it. |
| Other threads apply entries. | RocksDB can stall a write. |
| The files keep SOFAJRaft's formats. | Data directories of 0.1.0 open unchanged, also during a move (`ReplicaUpgradeIT`). |
| The messages do not. | One call for all groups is the gain. It costs an upgrade with all nodes stopped. |

## The nightly load

`bench nightly` on 32 vCPUs with 2 s of lag, before the fixes of entry 221. These are single short runs with about 10% noise.

| variant | index cores at 5,000 listings/s | p99 at 15,000/s |
| --- | --- | --- |
| SOFAJRaft | 15.7 | 104 ms |
| own core | 14.6 | 262 ms |
| own core, and its thread syncs the log (`inline-sync.patch`) | 13.6 | 139 ms |

The gain is about as large as the noise. Replication's own threads were a small part of the total, so this could not have been the threefold gain that the index needs.
The inline sync is not adopted, because one slow sync would stop the messages of all groups.

**The cause of the worse p99 was not found.** One candidate is that a partition's entry now waits for the leader's write in flight before it is sent, and then for the follower's.
Another is that the completions of several partitions share an apply thread. Neither was tested.

## The cost of an append

`ReplicationBenchmark 22500 0:0:14 19:200:8 19:200:3 19:4000:4:16 1:200:3`, three JVMs on one 8-core machine, three alternating rounds. Each cell has the voluntary
context switches, then the CPU µs, per append and summed over the nodes. **Other work held the load average at 41 to 103**, which enlarges batches and made latencies useless.

| variant | 19 groups, 200 B | 19 groups, 4 kB every 16 ms | 1 group, 200 B |
| --- | --- | --- | --- |
| SOFAJRaft | 19.2, 21.3, 17.9 / 2327, 3872, 1331 | 8.9, 9.0, 15.7 / 1364, 1319, 1281 | 31.5, 39.0, 24.2 / 3334, 6935, 1064 |
| own core | 3.9, 4.2, 3.9 / 567, 453, 367 | 2.6, 3.4, 4.3 / 747, 802, 796 | 23.3, 22.5, 22.0 / 2590, 1689, 1349 |
| and deferred followers | 4.2, 4.0, 4.2 / 541, 461, 481 | 2.7, 3.3, 2.9 / 703, 765, 687 | 25.7, 19.2, 21.6 / 3125, 934, 1716 |
| and the write interval | 4.0, 4.0, 4.1 / 635, 470, 514 | 1.7, 3.7, 2.8 / 588, 772, 585 | 22.1, 19.8, 21.4 / 2270, 1332, 1870 |

With all groups active, the core needs a fifth of the switches for small entries, and about 40% less CPU for paced ones. One group alone gains little, because it has nothing to share.

The last two rows are the patch's last two commits:

- **Deferred followers.** A follower gets a commit index, and applies entries, up to 20 ms later each. It saved 5 to 14% of the CPU of paced appends, and nothing that shows in the other columns.
- **Write interval.** A log that takes over 1.3 MB/s starts a write at most every 2 ms. Two of three paced rounds were 15% cheaper, and one was equal. The starved machine synced less often anyway, so this needs a quiet one.

Applying a leader's small batches on the driver's thread was not built, because a stalled RocksDB write would stop every group.

## Tests on real processes

| test | result |
| --- | --- |
| `ReplicationIT`, `RestartRuleIT`, `ReplicaUpgradeIT` | Passed, before the fixes of entry 221. |
| `UpgradeIT`, `ArchitectureTest` | Passed, after them. |
| `verify faults --duration 4m --workers 4` | No violation in 16 faults and 30,170 checked operations. |
| `verify membership --workers 4`, at a load average of 60 to 170 | **Failed** with three `CALL_FAILED`, and no wrong answer in 51,232 operations. Two calls timed out after 9 s, in the new cluster's first seconds and before any change. The third was a recursive listing that began as the sequencer's leader was killed, and was refused with `SNAPSHOT_EXPIRED` after 11 s. The groups had leaders again after 1.4 s. Starvation is the likely cause, but SOFAJRaft was not run beside it. A second run was stopped during the fifth of eight changes, without a violation. |
| `bench failover --profile small --faults kill,stop,pause`, stopped before its last fault | No usable figure. On the loaded machine, writes waited 6 s without any fault. |

The last two commits have passed only the unit tests and 2,000 seeds of the simulation.

## Before it can replace SOFAJRaft

1. Pass the three integration tests above on the final code, and `verify membership` on a quiet machine.
2. Pass long runs of `verify faults` with three and five nodes and a small log.
3. Show gaps of at most 1 s for a kill and 2 s for a pause with `bench failover`.
4. Alternate three `bench nightly` runs with SOFAJRaft, for each of the last two commits too, and explain the p99.
5. Add a test for the rule `restart-epoch`, and review the core again, since one reading found four defects.
