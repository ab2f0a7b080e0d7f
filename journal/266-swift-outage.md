# 266: The demo during an outage of a Swift replica

**Problem.** In 262 the direct reader got no wrong listing. A stopped replica answers nobody: listings are stale only between its restart and its repair.
`.ci/stores/swift-outage` lists in that interval. The machine's load average was 20 to 75 on 8 cores.

| run | wrong direct listings | ListGuard | cause and change |
| --- | --- | --- | --- |
| 1 | 32 of 123 | No wrong answer. 3,431 released objects were still pending after 5 minutes, and the run was stopped. | Each batch delete exceeded the idle timeout of 30 s, and was retried at the same size. `DeleteBatcher` now quarters the size after a timeout. |
| 2, 3 | | Did not reach the measurement. | We first blamed the proxy's timeouts. Three servers of run 1 had survived SIGTERM and shared the ports. The script now kills them. |
| 4 | 15 of 60 | 0 of 4,528 listings wrong; backlog empty after 67 s. The store's listing lacked 37 objects and had 43 others. | Probably still stale: the setup had no container replicator. One pass now follows the direct reader. Run alone, it took 10 wrong listings of 38 to 0 of 25. |
| 5 | 32 of 111 | 0 of 4,658 wrong; backlog empty after 59 s. The store's listing lacked two directory markers. | See below. |
| 6 | 13 of 63 | 0 of 4,432 wrong, and the bucket converged. | No change. It was meant to keep a failed store for inspection. |
| 7 | 26 of 86 | 0 of 4,396 wrong, and the bucket converged. | With the fix below. |

**The missing markers.** The outage exceeds the lag bound of 5 s. The reconciler took any listed, unowned marker for another producer's, and wrote none. A stale replica also lists the marker
that the reconciler has just deleted. `StaleMarkerTest` reproduces that loss, so it is the probable cause of run 5. A listed marker now counts only if HEAD finds it.
Otherwise the task waits. Writing at once could replace a direct writer's new marker, since Swift refuses conditions.

A fixed small batch would multiply the requests on stores that are fast, and a longer idle timeout would delay the detection of every dead connection. Neither was built.
