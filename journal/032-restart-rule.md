# The restart rule

**Problem.** SOFAJRaft lets a replica with an empty or old disk vote, which loses committed writes (004-raft-library.md).
docs/internals/replication.md states the rule that prevents it. Building it changed the starting design in four ways. The first three come
from reasoning about interleavings, and no test reproduces the first two.

1. **Ask every other member.** The design asked three of the other four in a group of five. The unasked one can be a paused
   candidate or leader that still holds the forgotten vote or acknowledgement, and completes its quorum after the others have
   answered. For three replicas the two rules are the same.
2. **A leader reports what it has sent, not only what it has synced.** It replicates in parallel with its own sync, so a follower
   can acknowledge an entry and lose it before the leader's disk has it.
3. **Check the members too.** An old disk has an old member list, so the answers count only if all have the same membership epoch.
4. **The mark is one position.** Terms, votes and entries share one log, so its synced position covers all groups. A random id for
   each process run tells a longer but diverged copy of the disk from the current one.

A damaged record at the end of the log can be a torn write or corruption. Each record holds the offset of its batch, so a later
batch proves that the damaged bytes had been synced, and the node refuses to start. Otherwise it drops the tail, and the mark or the
rule covers the case that the tail had been acknowledged.

**Each part removed in turn, on real processes:**

| removed | test | what it saw |
| --- | --- | --- |
| the whole rule (a false `confirm-disk`) | `withoutTheRuleTheWriteIsLost`, part of the build | the overwritten value |
| the mark's position check | `replicaThatForgotAWriteWaitsForTheNodeThatHasIt` | the overwritten value |
| syncing the highest term | `replicaThatForgotItsVoteDoesNotConfirmTheDeposedLeader` | the replica ran in term 1 after it had voted in term 2 |
| the restriction on votes and campaigns | `replicaThatHasNotCaughtUpElectsNobodyEvenAfterAnotherCrash` | the overwritten value |
| the term comparison in `confirm` | `deposedOrIsolatedLeaderNeitherConfirmsNorAppends` | a stale read |

**Cost.** A node that reboots while another is down waits for that node or for an operator. At first a clean stop deleted the mark too (301-rebuilding-failed-nodes.md).
