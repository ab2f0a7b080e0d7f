# 1133: Hedges of shared deletes, and deletes of small partitions

**Problem.** At 2,500 deletes a second in shared directories, their p99 was 13 s. That is the wait of a call whose early DELETE has timed out.

Four real cores saturate at 50 deletes a second, and their profile was flat. The simulation reproduced it in seconds: 500 deletes a second, a 20 ms store, and messages of up to 25 ms.

**Cause.** A delete that takes over a second is hedged to another node. Each node batches the deletes of a directory, so two batches now claim some of the same keys.
Both transactions abort, and bisect for seconds. That delays every other delete of those batches past a second, so they are hedged too.

**Wrong guesses.** The directory's split, and the hedges' scans of the claims. With messages of up to 5 ms, the same load passed its split with no call above 3.3 s.

| option | verdict |
| --- | --- |
| **A hedge waits for half of its reply timeout before it deletes.** | Chosen. Fallback copies have the same rule. Its deadline does not move, so the return delay still covers it. A client that suspects its first node sends no hedge, but a new attempt. |
| Hedges never delete. | The first attempt's node may have stopped after the commit. |
| One node for all early deletes of a directory. | It removes the conflicts at any latency, but needs forwarding and a takeover. It is the next step. |

| 3,000 simulated deletes | over 5 s | slowest |
| --- | --- | --- |
| before, messages of up to 25 ms | 1,496 | 14.1 s |
| after | 0 | 4.7 s |
| after, up to 40 ms | 732, nearly all after the split | 13.6 s |

| 32 vCPUs, three alternating runs of 8 s at 8 s of lag | e9135f9c | bd065ba4 |
| --- | --- | --- |
| p99 of the deletes at 2,500 a second, s | 13.7, 13.4, 13.2 | 3.3, 3.3, 3.4 |
| the same at 1,000, on cold processes | 13.9, 13.5, 13.5 | 3.7, 3.8, 3.7 |
| others' create p99 at 2,500, ms | 499, 131, 105 | 234, 153, 279 |

The others' p99 has not improved. The idle p99 of these runs was 83 to 170 ms, because it covered the cluster's first 3 s, so they cannot show the required ratio of 3.
The index took about 11 ms of CPU time for each delete, compilation and the earlier step's reconciliation included.

A batch of 90 recursive deletes took as long with that wait as without, so only single files get it.

## Small partitions

The first run of `benchmarks/spark DIRECTORY shared` took 6.9 s for the overwrite of 100 partitions. The scan worked in 16 subdirectories at a time, and each takes a dozen round trips whatever it holds.
A higher limit would start so many copies of large directories that none reached its DELETE in time. So a directory whose first page has at most 64 files adds a permit, up to 128 for the scan.

In the simulation, with 100 partitions and messages of up to 20 ms, the call took 8.1 s and left 72 of 200 objects to the reconciler. It now takes 3.1 s and leaves none.

## Spark's job commit

One run each at 6110439f, before that change, with 800 files in 100 partitions. All processes shared 4 busy cores and ran with `-XX:TieredStopAtLevel=1`, so these are upper bounds.

| s | shared | adopted | required |
| --- | --- | --- | --- |
| append | 4.0 | 0.51 | one wait; 0.3 |
| dynamic overwrite | 5.8 | 0.38 | |
| overwrite | 6.9 | 0.04 | |
