# The promise check on five and nine nodes

The promises of the README and docs/using/guarantees.md were compared with what `verify faults` records. All runs were on 8 shared cores,
at load averages of 20 to 175. All but the first used only the first-tier JIT.

## Gaps in the fault run

| gap | change |
| --- | --- |
| No listing had a second page, and no import was requested. | Both are in the workload. |
| Nothing required service while one node is down. | The failover check. |
| No fault took a partition's quorum and left the sequencer's. | `kill-pair`, `split-partition` |
| `torn-log` changed only the 512 KiB of zero padding after the last record. | It skips the padding. Three of four targets then logged a loss of 89 to 546 synced bytes. |
| Nothing showed that `slow-disk` works. | It does: three faults delayed 16 syncs. The report has the count. |
| Randomly timed kills missed the interval in which a deferred prepare is unlogged. | `kill-after-rename` |

## Can the checks fail?

Each row is one run of a patched server.

| planted defect | first violation |
| --- | --- |
| A merged listing ignores tombstones. | `NOT_LINEARIZABLE` |
| A later page takes a new timestamp. | `NOT_LINEARIZABLE` |
| An import ends after its first page. | `BUCKET_NOT_CONVERGED` |
| The sequencer does not confirm its leadership. | `ANSWERED_WITHOUT_QUORUM` |
| No timestamp is issued while any node is down. | `CALL_FAILED` |
| Deferred prepares are not recovered. | None in 9 kills and partitions; `NOT_LINEARIZABLE` at the fifth `kill-after-rename`. |
| The pruner makes none of its four checks, under store faults. | `NOT_LINEARIZABLE`: a deleted directory is listed. |
| The pruner makes neither claim check, under pauses. | None. Its LIST and HEAD remain. |
| A claim ends a lag bound of 5 s early. | None. Its other margins add up to about as much. |
| The simulation's `timestamp-quorum` patch | None. Real nodes report their term, which selects the other `confirm`. |

## Runs

| nodes | seed | faults | checked operations | violations |
| --- | --- | --- | --- | --- |
| 5, before these changes | 1969471570875719622 | 18 | 120,857 | 0 |
| 5, seven kinds of fault | 3751705891066908085 | 24 | 146,273 | 0 |
| 9, with a 1 MiB log | 6518825512899468595 | 21 | 128,808 | 0 |
| 5, nine kinds of fault and a 1 MiB log | 7163835425639963176 | 14 | 140,048 | 0 |

Simulation seeds 700000 to 701199 passed at 29d79cf.

`verify membership` **failed** its one run, at a load average of 100, with 69 unanswered calls beside 93,607 correct answers. 63 began in the
first 8 s of load, before any change. Six were listings of the new directory of 4,500 objects during restarts, and failed after 9 to 13 s.
CPU starvation is the likely cause, but only a run on an idle machine can show that.

## Review

Reading found no wrong answer in deferred prepares, admission control, retries, the parallel import or paged scans. The takeover had two
defects, which `RestoreTest` reproduces.

- An old cluster that could not reach the store kept answering, so it could list a file that its successor had deleted.
- The ownership was checked only when a task started. A slow rename kept copying objects after the restore's wait had ended.

| option | verdict |
| --- | --- |
| Refuse only mutations while the check is overdue | The stale listing remains. |
| Refuse everything once it is overdue by a request window | A store outage of 15 s could stop all listings. |
| The same after `reconciler.ownership-grace`, also checked before each copy and delete | Chosen. |

The cost: at the defaults, service stops 2 to 5 minutes into a store outage, a node that restarts during one refuses at once, and a restore
waits 9 minutes instead of 7. No file can be read during such an outage anyway.

**A repeated import under lag past the bound** can still add a deleted name. It needs an operator's command and a broken A2, and the pruned
object cannot be told from a direct write. G2 states that assumption, so this is unchanged.

## The long runs at 7a8d3ed

On idle machines of 8 vCPUs, the hour on five nodes had 261 faults, 5,759,137 checked operations and no violation. `verify membership` had 143,892 operations, no failed call
and no violation. That does not prove why it failed on the overloaded machine. The simulation's 100,000 seeds passed after the change to the test in entry 101, section 13.
