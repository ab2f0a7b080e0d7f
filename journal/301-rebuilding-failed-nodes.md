# Rebuilding a failed node

**Problem.** A node that was down kept its replicas until an operator removed it. With one node dead, a clean restart of a second stopped every
call, and the only error was "the call timed out".

## Clean restarts

A clean stop deleted the high-water mark, which no part of the restart rule needs. It now stays. A "stopped cleanly" record on the disk was rejected:
a copy of the disk that is taken during that stop has the record too.

## Who may skip the failed node

| option | result |
| --- | --- |
| Run `node remove` from a timer | Rejected on paper. The restart rule skips a removed node. Take a write that only D and B have, D down, and B's disk emptied: B would elect the third member, and lose a write that D still has. A removed id also cannot return. |
| Nobody skips it | The new replica is an empty disk, so it would wait for the node that it replaces. |
| A `failed` flag, and only the new replica skips the node (chosen) | The two share no configuration, so every quorum that counted the new replica has a member that it asks. `rebuildWaitsForTheFailedNodeThatAloneHasAWrite` runs the case above. |

- A move replaced one member. With five replicas and two failed nodes, none could start, so one move now replaces all unreachable members.
- A group without a quorum starts no move, which would hold one of the three move slots.
- Nodes report `disk_low` as a flag. A byte count would change the planner's input at every ping.
- Still open: if a target node fails in the few hundred milliseconds before a new replica has its answers, the group waits. Naming the destination's
  process run in the move would prove that it has forgotten nothing. That was not built.

## Errors

Nodes did answer "No quorum" after 3 s, but the client reported only its last attempt, which ends at the deadline. It now keeps the last refusal. That
was enough for a killed store, and not for a paused one, where no node answered at all. So a wait for the ownership check now ends after 6 s.
During the ownership grace, a call that needs a paused store still times out, with a hint: a shorter timeout would fail slow listings that can succeed.

## Runs

Every run of `verify rebuild`. None had a wrong answer. The times are from each fault until all replicas were back, with the 20 s delay.

| machine | replicas | rebuilds | checked operations | failed calls | longest call |
| --- | --- | --- | --- | --- | --- |
| 6 shared cores, load average about 40 | 3 | 29 s, 25 s | 27,710 | 4 | 14.4 s |
| 6 shared cores, load average about 70 | 5 | 121 s, 31 s | 23,486 | 114 | 22.9 s |
| 32 cores, both runs at once | 3 | 26 s, 25 s | 112,027 | 0 | 3.5 s |
| | 5 | 27 s, 26 s | 110,871 | 0 | 8.2 s |

- The four were recursive listings of one directory. They began 4 to 7 s before the first fault, on cold JVMs, and
  ended with `SNAPSHOT_EXPIRED` after their deadline. A run of `verify membership` at a load average of 45 had such a listing too.
- In the second run a restarted JVM took 65 s to listen. Its calls were refused as unavailable, or had unknown outcomes.
- The call of 8.2 s is close to the 9 s timeout, and is not explained.
