# The fault run lacked the triggers of later bugs

**Found by** independent testers (models), whose scripts showed bugs that `verify faults` had passed over.

| trigger | addition |
| --- | --- |
| Reused names | From 8 workers on, one fills a path with 10 or 300 files, deletes it or renames it away or back, and fills it again. |
| Abandoned and retried gateway requests | The workload `gateway-retries`. All attempts of a mutation are one call of the history. |
| Store latency | The fault `store-latency`. |
| A corrupt snapshot | The fault `corrupt-snapshot`. |

The short run in CI has none of them, so its load is unchanged. None was run against a build that still has the bugs.

**Runs.** One of 100 s with all four, on a machine with a load average of about 50, had no violation in 22,227 checked operations. With a log of 16 MiB, its nodes had no snapshot yet, so the default with that fault became 4 MiB.
A second run, of 70 s with a log of 1 MiB, also had no violation, and its first snapshots followed its last fault. So neither run corrupted a snapshot. The report's `corrupt_snapshot_count` shows whether a run did.

**A weaker default.** `corrupt-snapshot` is in the default list, so every default run had a log of 4 MiB, and none had the production size. A model that wrote neither changed that:
the cluster keeps its setting, and the fault restarts its target with a log of 1 MiB until it has a snapshot. The target gets its setting back when its disk is erased.
A run of 150 s with only this fault, on 32 cores, flipped bits in a manifest, a table and an options file, and had no violation. The short run in CI now includes `gateway-retries`.
