# 1175: A check of changed tests, and of the new code that could lose data

A model that wrote none of the code read the changes from e9135f9c to e0eb71e7. Its verdicts are not a human review.

## Changed tests, checkers and promises

**No guarantee was traded for speed.** `guarantees.md` only gained text, and its new case of data loss concerns only sealed disks. The longer delays of batches and of the audit log change latency.
Each new test that we read has an assertion that can fail. We judged that by reading.

| change | verdict |
| --- | --- |
| `PruningChecker` accepts a flat LIST as evidence at any depth of its range (9a675dc1). | Correct, but wider: a client's flat LIST now counts too. The simulation still fails without `prune-head`, and without `prune-list`, though by `NO_PROGRESS` as in entry 704. So neither run tests the wider rule. |
| `bench nightly --profile partitions` lists a glob with `SiblingLister` (1c73b01f). | It does what Hadoop does, but sends far fewer requests, and checks each directory against the interval of the whole listing. **Its figures are not comparable with earlier ones.** |
| The simulation has a new fault, `DEMOTE_NODE`. | Every seed has a new schedule, so **a regression test that names a seed no longer replays its bug's schedule.** |
| Two backup tests list only backup files, not segments (925f3f88). | Weaker: a failed backup can now leave segments until they are collected. |
| History seeds that use `--as-of` have no clock jumps. | That option compares clocks. No earlier seed lost a fault. |
| `SlotOracle` checks keys under `staging/`, not all of `.listguard/`. | Every staging key is still checked. |
| `SmallDirectoriesTest` has 48 jobs instead of 12, and `GatewayAttributesIT` expects the default class for a staging object. | As strict. |
| `PruningMonitor` checks each switch to a copy, and expected failures became ordinary tests. | Stricter. |

## Finds

[The report](../experiments/reproductions/review-o/REPORT.md) has six. None lists a removed path. Five are fixed.
**review-o 6 was open at this check** ([1161](1161-snapshots-with-pending-copies.md) fixes it): a restore drops a snapshot if a rename or delete of one of its files had not been copied at the backup. A tree that always changes is always in that state.

Both finds in restores are in the window between a call's reply and its copy. The tests of restored snapshots waited for convergence before each backup.
The other four are in the Python package and `mv --replace`.

## Checked without a find

- **By reading:** the switch to an acknowledged copy, reads on a node's own replica, the caches of directories and paths, the confirmation by one follower, subtree claims and releases, demotion and seals, and backup segments.
- **On real processes:** retention in shared, adopted and imported trees, 220 ways to page a snapshot through the gateway, and the gateway's `REPLACE` and `MERGE`.
- **In the simulation:** 1,500 history seeds passed. Of 1,100 ordinary seeds with a retention, one left a fallback copy in the pattern of K60. Those runs preceded the last changes.

We ran no fault of our own against the faster reads, demotion or seals, so reading and the existing seeds are the only evidence from this check.

**Wrong guesses.** That a backup of a restored snapshot would fail in a second restore, and that a release row of several directories would lose a key that is written again.
