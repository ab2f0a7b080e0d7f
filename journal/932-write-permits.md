# The bound on copies and deletes

**Problem.** A node's copies and deletes shared 512 permits. On a store that answers in 20 ms, three nodes could then copy and delete at most 38,400 files a second (computed), whatever their CPU cost.
A store that takes 100 ms lowers that to 7,700.

## Options

| option | verdict |
| --- | --- |
| A larger constant | Not built. On a store at its limit, it only takes capacity from clients' uploads, and a request that is throttled for 5 s costs its claim a whole visibility delay. |
| Additive increase and multiplicative decrease from one permit | Not built. It could do worse than 512 after any error, which would be a new way to stall. |
| **Start at 512, never go below it, and grow only under a backlog on a healthy store** | Built, as `WritePermits`. |

There are two signs of overload. S3 answers 503, which the retrying store hides, so it now counts its retries. A store that is short of CPU or disk queues requests instead,
so the mean latency of small copies, and that of deletes, is compared with its value at 512 permits.

## Results

`JOBS=... NODE_SETTINGS=reconciler.max-store-requests=N STORE_SETTINGS=... experiments/reconciler-cost/run.sh`: the simulated time until 60,000 files are at their keys, in steps of 5 s, and the COPY requests. One deterministic run each.

| store | directories | 512 | up to 1,536 |
| --- | --- | --- | --- |
| 500 ms | 60 | 135 s | 35 s |
| 100 ms | 60 | 20 s | 10 s |
| 200 ms, 2,200 requests a second per prefix | 4 | 40 s, 60,000 | 35 s, 60,533 |
| 100 ms, 300 requests a second per prefix | 60 | 275 s, 137,809 | 275 s, 137,809 |

The first gain exceeds 3 because a copy that waits longer than a request window also needs a HEAD. In the last case the bound never grows.
No run with real processes reached the bound.

## What failed

- The first version judged the retries once a second. Against a limit above 512, each probe then overloaded the store for a whole second, and 5% of all requests were throttled in the unit test's model. A burst of retries now ends the period at once, which leaves under 2%.
- It also counted that HEAD in the latency. So a backlog made an idle store look twice as slow. This was found by reading, when the first case was slower than computed.
- The maximum was 2,048, with a pool of 4,096 connections. But the limit of open files reserves 2,048 for the store, so the maximum is 1,536, which leaves 512 connections to reads.

## What stands in the way

In these runs **one node sent every copy**, as far as the rates show. A directory's walk belongs to the leader of its link partition, which is the partition of the slot that created it.
So all jobs under one unsplit `_temporary` directory are walked by one node, and more nodes add nothing for them. The walk's row would have to start with the partition of the directory's first shard, as a slot task's does, which needs a migration.
