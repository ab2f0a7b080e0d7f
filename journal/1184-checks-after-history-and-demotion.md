# 1184: The checks at full size, after retained history and demotion

**Question for separate machines.** As in entry 1084: do the long checks show anything new, while there is still time to act on it?

**Method.** e0eb71e7 on 14 virtual machines of 8 vCPUs, each running one check alone.

| check | result |
| --- | --- |
| `verify faults` on three nodes | **One violation** in 76 faults and 418,000 operations |
| `verify faults` on five nodes | No violation in 401,000 operations. We stopped it in its final restore. |
| `verify membership`, `verify rebuild`, and the 19 cases of earlier reports | pass |
| `hot-directory`, `existing-bucket`, `interrupted-rename` | no violation. `pruning` was not run. |
| 100,000 seeds | **10 failed:** the same violation (1105), a leak that is fixed, and 8 known issues of direct writers (1112). 894 of 524,000 direct writes were lost in the stated window. |
| 8,000 seeds with `adopt` and `release` | none failed; 87 of 128,000 direct writes lost in that window |
| 5,000 seeds with snapshots and undeletes | none failed |
| 6,000 ordinary seeds under a retention | **1 failed,** known issue simulation 5 |

**The violation was the one that matters most: a deleted directory came back.** In the real history, a client swapped `/a` and `/a.b/a.b` in one batch, while another deleted `/a`.
The delete succeeded, a lookup of `/a` got `NOT_FOUND`, and then the batch succeeded too. That is entry 1105's race. It had passed CI, a reader and thousands of seeds, and took 1 seed in 100,000 or 9 minutes of real faults.
So a change to the planner needs both long checks before it counts as done.

**After the fixes,** at d0e7a763, `verify faults` found no violation on three nodes (15 minutes, 101 faults) or on five (9 minutes, 57 faults). The 100,000 seeds failed only the 8 known ones, and the 8,000 with `adopt` none.
