# Ordering variants and the split's fan-out

One run each on 32 vCPUs. The patches are in `experiments/ordering`, and apply to commit b0a3357. They were benchmarked, not fault-tested.

**Serial append against overlapping batches.** The variant has up to four batches in flight, each evaluated on top of the earlier ones. Leaders
evaluate in timestamp order, so the watermark of the original design would never reject a write and was left out.

| creates in one directory | serial | overlapping |
| --- | --- | --- |
| p50 at 1,000/s | 4.0 ms | 3.2 ms |
| p50 at 10,000/s | 12.3 ms | 12.4 ms |
| highest rate | 142,000/s | 138,700/s |

Eighteen partitions already overlap each other, so serial append stays.

**The term registry against a quorum round in each partition** (`read-index.patch`), in the nightly cycle at 10,000 listings/s: small listings had a
p50 / p99 of 4.1 / 29 ms against 5.8 / 53 ms, on 13.6 against 14.6 cores. The registry stays.

| `index.split-fan-out` | 3 | 6 | 18 |
| --- | --- | --- | --- |
| highest rate of creates | 87,600/s | 117,500/s | 142,000/s |
| index cores at 10,000/s | 3.4 | 4.6 | 4.9 |

Below 9, one directory also loads a partition with more than twice the mean, so 18 stays. Entry 142 compares thresholds.
