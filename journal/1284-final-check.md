# 1284: The final check

**Question for separate machines.** Do the long checks pass after the last change to the product? Each ran alone on a machine of 8 vCPUs, at b330f6b3 or at eec3410a, which has the same product code.

| check | result |
| --- | --- |
| `verify faults` for 12 minutes on three nodes, with and without clock jumps | no violation in 69 and 73 faults |
| the same on five nodes | no violation in 78 faults |
| the same on seven nodes | **Inconclusive:** the search of one subtree reached its step limit. See below. |
| `verify membership`, `verify rebuild` and the four scale scenarios with `--full` | no violation. The phases of `pruning` ran on separate machines. |
| 100,000 seeds, and 6,000 under a retention | **5 and 1 failed,** all with direct writers (1283) |
| 8,000 seeds with `adopt`, and 5,000 with snapshots | none failed |
| the 86 earlier finds and the 19 cases | 80 and 19 pass. Of the six others, one is a known issue, four are refusals by design and one has lost its trigger (1270). |
| 43 scripts of the earlier studies and reviews | 40 pass, and two show known issues. One left empty staging directories, now `failed-job-leaves-directory`. |
| 50 appends of 100,000 files at once | all committed |
| `experiments/history-check` on three nodes | no violation |
| on five nodes | 91 of 93 rounds are linearizable. **One was reported,** and the checker did not finish another. See below. |
| with undeletes, snapshots and restores | **Three violations** in 14 rounds, and two rounds undecided. Two are the new known issue `restore-undoes-undelete`, and one is a gap of the model (1270). |

A reader who wrote none of the code examined the three open cases.

- **Seven nodes: linearizable.** A separate search ordered all 8,682 answers, and that order replays through `NamespaceModel` without a mismatch. A put with an unknown outcome was listed before its retry began. The checker's first pass drops such a put, and its full search then tries 18 others as well.
  Keeping an unknown put whose version a query returned should fix that, and is not built.
- **The reported round: a gap of the model.** A batch replaced the parent of a rename's source by a file while the rename ran. The gateway answered 400 and changed nothing, and the model knows only 404. The rest of that round passes. We did not change the model.
- **The unfinished round stays undecided.** The model keeps each order of concurrent removals as a state of 2,000 entries. It had checked a third of the round without a violation.

An earlier round of these checks at 21bc6fae passed although that commit could list a renamed-away directory beside a split (1275). A reader found it, and a benchmark showed it. So these checks are weak evidence on rare races between threads.

**One intermittent failure is unexplained.** In one of three runs of `AdoptCommandIT`, a file that was written directly under an adopted directory was still absent after that directory's `release`.
The release waits for longer than the store's lag there, so the lag should not explain it. The test is unchanged, and this may be a fault of the product.
