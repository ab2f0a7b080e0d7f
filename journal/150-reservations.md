# 150: Reservations for large batches

**Problem.** A batch of 100,000 renames was starved by the reconciler's switches, and on overloaded nodes its resent copies aborted each other (journal/056).
Both have one cause: an optimistic attempt takes seconds, and nothing gives it priority.

We logged each attempt of the old build, with all servers on one core. The client does not hedge a batch, yet its resends started nine copies within 38 s,
four of them on one node. Each began to plan. Three reached their prepares, the only one that ended met a locked name, and the call timed out after 110 s.

## Options

| option | verdict |
| --- | --- |
| After a large abort, refuse all background slot updates in the partition | Tried in journal/056: `experiments/ordering/large-batch-priority.patch`, against commit 590f4b7. It always loses the first attempt, delays unrelated directories, and helps against neither copies nor foreground writers. |
| Keep the slot's version through a switch | Not built, because it is unsound. The batch would copy the old object key, which the switch has released for deletion. |
| Plan only the changed slots again | Not built. Switches continue during the prepares, which take as long as the planning. |
| Let the older transaction abort the younger at a lock | Not built. Every copy would still be planned, and a switch in one partition takes no lock. |
| Join the running copy on the same node | Adopted. By itself it leaves a copy per node: a simulated batch that is sent to three nodes is planned three times. |
| Reserve the names before reading them, oldest batch first | Adopted. By itself it plans that batch once, but a node parses and hashes each of its copies. |

A reservation is a lease on name hashes in each partition leader's memory. It only causes conflicts, and the commit checks the same conditions as before.
So it needs no log write, recovery or fencing. Prepared rows gain one optional field.

## Measurements

`experiments/ordering/LargeBatch.java`, on three local nodes with a lag bound of 2 s and 6 s between batches. The 8 cores were shared, with load averages of 30 to 65,
so the times are rough and only the counts compare well.

| case | old | new |
| --- | --- | --- |
| four batches while the reconciler switches their files | 43, 44, 45 and 83 s; 6, 8, 7 and 11 commit attempts | 17, 21, 14 and 7 s; 1, 2, 1 and 1 |
| the first batch of the other runs, on all cores | 36 and 41 s; 7 and 5 commit attempts | 21, 43 and 39 s; 1, 1 and 2 |
| all five servers on one of the shared cores | "outcome unknown" after 110 s, in both runs; 9 copies, up to 4 on a node | applied after 97 s in one run; "outcome unknown" after 110 s in two |

**One shared core is still too slow.** No new run on it had more than one commit attempt, so the copies no longer abort each other. In one failed run, groups repeatedly
lost their leaders, one for 23 s, and no copy reached its prepares. In the other, the only commit attempt began 66 s after its copy and had not ended at the timeout.
A fourth new run ended before any batch, when its puts were refused for overload.

Both batches with two attempts had copies that started within about a second. The younger presumably reserved first, and was then displaced by the older.
We expected the first batch, whose files are under `_temporary`, to meet no switches. Creating the files takes longer than that copy delay, so it did.

In `LargeBatchTest`, a switch or an overwrite of one name every 100 ms makes a batch fail with `OVERLOADED` without reservations. With them it commits at its first attempt.

A small overwrite on the simulated cluster schedules the same number of tasks as before and allocates 0.2% more. It took 79, 83 and 86 µs of CPU before,
and 94, 79 and 85 µs after, in alternate runs.

4,000 simulation seeds passed; their split thresholds of 1 and 2 make small batches reserve too. So did two 2-minute runs of `verify faults`, one with
`index.split-threshold=16`, but they checked only 27 batches. We repeated seven rule removals that reservations could have masked, and each still fails, within 218 seeds.

## Costs and limits

- Another mutation of a reserved name waits during the batch's reads and planning too, and not only during its prepares. We considered blocking foreground
  writers only after a first abort. That adds a mode, and the writer would wait just as long during the second attempt.
- If a batch's node is cut off without being reported down, its names stay reserved for up to 10 s.
- The first version took directory ids from the client's handles, which are validated only during planning. A token could thus have delayed writes outside its paths.
  The ids now come from resolving the paths.
- A node that has not seen a directory's split reserves in the wrong partitions, and can lose one attempt.
- Only names are reserved. Repeated moves of an ancestor, or writes into a directory that the batch needs to be empty, still abort it.
- Batches of up to 1,024 paths only join their copies.
