# A rename under load needs no append in its partitions

**Problem.** `bench directories --full` had a rename p99 of 143 ms on 18.6 index cores, and `partitions` took 18.2. Both profiles are flat, but 15 to 19% of each is in the threads that move and apply log entries. Much of that is a fixed cost for each entry ([1111](1111-cost-of-a-log-entry.md)).
Paced batches would be about 560 entries a second. There were 1,050 in `partitions` and 1,830 at 1,200 tasks a second, because each step of a client's two-phase commit started a batch at once.

| share of one node's CPU time | `partitions` (fcf1c9d9, 32 vCPUs) | 1,200 tasks/s (the same) | 200 tasks/s (8098f4f6, 5 cores, without compilers) |
| --- | --- | --- | --- |
| client loops | 31% | 17% | 21% |
| workers | 14% | 19% | 11% |
| SOFAJRaft's threads and the control loop | 15% | 19% | 36% |
| peer loops | 7% | 9% | 13% |
| batches | 7% | 5% | 8% |

[Deferred prepares](125-deferred-prepares.md) already avoided those entries, but only in a partition with nothing else to do.

## Decisions

| step of a rename | before, on a busy node | now |
| --- | --- | --- |
| prepare | It waited for the batch in flight, and started the next. | It takes its locks at once, ahead of the queued commands. It waits only during a batch's evaluation, or for a batch with one of its names or rows. |
| resolve | It started a batch. | It joins the next paced one, and deletes no row that was never written. |
| lookup of the old or new name | It waited for the resolve, and started its batch. | It returns the committed write from the lock table. |
| group | Up to 4 KiB could be deferred. | 16 KiB. With many callers a commit counts as in flight for 30 ms, or faster commits would only make smaller groups. |
| check for pending imports, outside `_temporary` | Two requests, each with its own timestamp. | Concurrent renames share them. |

A prepare is still checked only against applied rows. The batch in flight may be lost while the commit succeeds, so the two must not overlap, and the capacity of 8 is released only when the append is applied.

| option | why not |
| --- | --- |
| No tombstone for a directory that leaves `_temporary`. It would save a prune and the split of `_temporary`. | The tombstone hides a direct write under the old name, which the guarantees promise. |
| More than 8 deferred prepares | It is part of the disk format. By estimate, a partition gets 4 to 8 between two batches at 2,000 renames a second. |
| Logging only `_temporary/` for a task's rename | Paged S3 listings would be refused more often. |

## What went wrong

**The first version returned renamed-away names.** A lookup looks for the committed write twice, before and after the batch in flight. If the second found nothing, it assumed that the lock had been released, and read the rows.
But a split's lock also hides the write, and a split needs no sole lock. 4,700 simulation seeds and the unit tests passed. A model found it by reading the change, and in the same minutes one run of `bench directories` listed a renamed task directory.
The lookup now falls back to the ordinary path (rule `committed-write-split`). `experiments/request-cost/RenameBesideSplit.java` found 6 such names in 491 splits before the fix, and none in 1,356 after it.
The simulation rarely has a split, a batch in flight and an unresolved commit in one shard at once.

**Cold JVMs do not survive 2,000 tasks a second on a slower machine.** Three runs each of 8098f4f6 and of this change, on 32 cores, ended with a failed call: after 27 to 28 s and after 23 to 26 s. One of the latter is the wrong listing above.

**The simulation's races do not notice the removal of `deferred-capacity`, `deferred-newest` or `deferred-registration`** within 150 seeds. The first two were also unnoticed at 8098f4f6, and the third was not checked there. `DeferredPreparesTest` fails for each.

## Results

`bench directories --task-rate 300 --max-lag 12s --tls --warm-up 110s --duration 25s`, twice alternately on each of three virtual machines with 8 cores. The later build, 1da0d47d, also has other changes of this release.

| 8098f4f6 / 1da0d47d | p99 of a rename, ms | p99 of a mkdir, ms | index cores |
| --- | --- | --- | --- |
| first machine | 20, 23 / 13, 17 | 18, 20 / 15, 24 | 4.1, 4.5 / 4.0, 4.5 |
| second | 256, 88 / 94, 52 | 218, 74 / 113, 73 | 6.1, 5.6 / 5.3, 5.1 |
| third | 154, 94 / 66, 97 | 128, 79 / 81, 114 | 5.6, 5.6 / 5.6, 5.9 |

Renames were faster in five of six pairs, and are now faster than mkdirs, which wait for their batch. **No gain of CPU time is shown, and `--full` was not run,** so the p99 of 100 ms at 2,000 renames a second is not established. The mkdirs may now be the ones to miss it.

On five shared cores at 200 tasks a second, one run each had 804 log entries and 11,800 peer messages a second before, and 346 and 8,400 after. The later run was closer to saturation, with a rename p50 of 199 ms against 73, and that alone makes batches larger.
Two more runs of the new code shared those cores with builds and tests, and dropped calls.

`partitions` was not timed. By its profile, log entries are about a seventh of its 18 cores, and a burst needs it to fit in [about 6](1131-bursts.md). No other cost of its directories has 5%.

`experiments/request-cost/RenameRate.java` showed no gain on five shared cores. Three alternating runs gave 65, 67 and 67 renames a second for one caller before, and 83, 69 and 49 after. With 1,024 callers they gave 2,212, 1,527 and 968, against 2,020, 1,309 and 836. The machine's load rose throughout.
