# Reviewing and simulating the Raft core

**Problem.** The core of entry 220, which is in `experiments/replication/own-raft-core.patch`, would replace a library by new code, and a wrong Raft loses everything. Real processes reach few interleavings.

**Method.** `RaftSimulation` runs the real driver, restart rule and topology planner on simulated threads, disks and calls. A seed selects three or five
replicas, a subset of 13 faults, and 20 simulated seconds of events. It does not run `SharedLog`, RocksDB, the snapshot files or real threads. The
core was then read line by line by a model that had not written it, against the rules of Raft, the restart rule and the files that SOFAJRaft wrote.

## What the review found

The simulation had passed 3,000 seeds with all four defects. They were found by reading, and none was seen in a run.

| defect | consequence | fix and test |
| --- | --- | --- |
| `append` queued its proposal before it checked for the end of the leadership, and the driver's thread could take it in between. | The sequencer starts its next batch as soon as a leadership ends. That batch is computed without the failed one, and both could be committed. | The check and the queue share a lock. One thread cannot show the race, so the simulation only checks the rule (`append-after-end`). |
| A replica voted for, and acknowledged entries of, a node that a finished move had removed. Unlike SOFAJRaft, this core lets a replica outside its configuration lead. | The restart rule does not ask that node. A replica that then lost its disk could vote twice in a term, or forget a committed entry. | Requests of former members are refused, and a reported state carries the epoch under which it was read. `RaftGroupTest`. |
| A follower trusted the pings alone, which another thread answers. | A leader whose driver was blocked, as in a read from a hung disk, was never replaced. | A follower gives up a leader that has sent nothing for 16 election timeouts. `RaftGroupTest`. |
| A follower downloaded any snapshot that it lacked. | If the leader took a snapshot during each download, the follower never caught up, although the leader's log continued its own. | The offer says where the leader's log starts. `RaftGroupTest`. |

After the fixes, seeds 10,000 to 19,999 passed in 7.5 minutes of CPU time. They had 4.5 million acknowledged appends, 124,000 leaderships, 303,000 crashes,
29,000 lost disks, 63,000 snapshot downloads and 4,090 reversed moves.

**Left as it is.** The driver's thread reads old entries from the disk, 256 KiB at a time for each follower, and syncs a new topology that arrives with a call. A slow disk then delays every group of the node.

## Removing each rule

The patch's `remove_raft_rules.py` runs seeds from 0 up to the first failure. **27 of 31 removals fail the simulation**, 26 of them within the
200 seeds of `RaftSimulationTest`. `NodeFailure` is the core's own check against replacing a committed entry.

`RaftGroupTest` has a scripted sequence for `truncated-sync`, `settled-commit`, `former-member` and the slow `truncated-configuration`. **No test is known to notice `restart-epoch`**,
which needs a disk that is older than a move.

| name | removed rule | seeds | violation |
| --- | --- | --- | --- |
| `one-vote` | A replica votes once in a term | 5 | `ElectionSafety` |
| `recent-candidate` | A replica votes only for a log that is as recent as its own | 5 | `LeaderCompleteness` |
| `own-vote-synced` | A candidate syncs its term before it asks for votes | 1 | `ElectionQuorum` |
| `stale-request` | A request of an earlier term is refused | 6 | `NodeFailure` |
| `stale-reply` | A reply of an earlier term is ignored | 39 | `ElectionQuorum` |
| `previous-term` | A follower compares the term of the preceding entry | 1 | `LogMatching` |
| `matching-suffix` | A late append does not remove matching entries | 3 | `Durability` |
| `follower-commit` | A follower commits only entries that it has compared with the leader's | 1 | `StateMachineSafety` |
| `commit-notice` | A commit index without entries applies only to the same entry | 109 | `LeaderCompleteness` |
| `own-term-commit` | A leader counts replicas only for entries of its own term | 190 | `LeaderCompleteness` |
| `leader-synced` | A leader counts itself only for synced entries | 2 | `LeaderCompleteness` |
| `reply-synced` | A reply waits for the sync | 1 | `ElectionQuorum` |
| `reply-batch` | A reply waits for the batch that has its records, not only the one in flight | 1 | `Durability` |
| `truncated-sync` | A write in flight does not count for entries that replaced its own | over 1000 | none |
| `joint-quorum` | A joint configuration needs both majorities | 17 | `ElectionQuorum` |
| `committed-configuration` | A configuration changes only after the last one is committed | 86 | `NodeFailure` |
| `truncated-configuration` | A removed configuration entry has no effect | 673 | `ConfigurationChange` |
| `settled-commit` | A move is settled only once its last entry is committed | over 1000 | none |
| `snapshot-conflict` | A snapshot replaces a log that conflicts with it | 45 | `StateMachineSafety` |
| `snapshot-term` | A snapshot is saved or downloaded only once the term is synced | 1 | `Durability` |
| `leadership-end` | A leadership ends before a later term's entry is applied | 3 | `LeadershipEnd` |
| `append-after-end` | An append after the end of its leadership does not reach the log | 3 | `LeadershipEnd` |
| `confirm-term` | A confirmation compares the terms | 1 | `Confirmation` |
| `restart-rule` | A replica whose disk may be old follows the restart rule | 1 | `LeaderCompleteness` |
| `restart-term` | It treats the highest term as voted in | 1 | `ElectionSafety` |
| `restart-entry` | It votes only for a log that has the latest reported entry | 15 | `NodeFailure` |
| `restart-unsynced` | A leader reports entries that it has sent but not synced | 1 | `Report` |
| `restart-epoch` | The reports count only if they agree on the members | over 1000 | none |
| `restart-repeat` | It asks again, in case the latest entry was never synced | 6 | `Liveness` |
| `lost-match` | A rejection lowers the follower's match index | 34 | `Liveness` |
| `former-member` | A former member gets no vote or acknowledgement | over 1000 | none |
