# 1200: A light load stays on few nodes

**Problem.** The same load cost 2.5 to 6 times the CPU on 12 nodes as on 3 (901, 1104). The requirement is 1.5. A round, a poll, a sync or a batch costs the same for one caller as for 30, and each node has its own.

| option | verdict |
| --- | --- |
| Longer pacing delays on more nodes | Entry 1104 took the first step. Equal batches on 12 nodes need four times the delay, or 8 ms for each read. |
| Only the clients use few nodes | Not built. By the code, the other leaders would get operations in bursts 8 ms apart, take each gap for an idle period, and append for each burst. Each would also run its own rounds and store requests. |
| A number of nodes that follows the load in steps | Not built. Every step moves leaders and clients, and a large load needs all nodes anyway. |
| **Clients and leaders use either few nodes or all** | Chosen (`SparePlanner`). |

No replica moves. The serving nodes are a greedy cover of the groups, and the topology names the others as spares. That only reorders two existing preferences, of clients and of leaders, so no safety rule changed.
Clusters of up to five nodes never have spares. A quiet cluster has none either: it costs little on all nodes, and a nightly burst then starts on all of them.

## Measurements

`bench nightly --profile production --existing-cluster` at load factor 1, on machines of 8 vCPUs, with 10 s of lag and 30 s measured. One run each, without a refusal or a dropped call.

| | 3 nodes, one on a slow VM | 12 nodes, `replication.spare-nodes=false` | 12 nodes, 8 of them spares |
| --- | --- | --- | --- |
| index cores | 8.5 | 18.0, or 2.1 times | **9.8, or 1.16 times** |
| first listing of 10 files, p50 / p99 by generator, ms | 9.5 / 123 to 164 | 9.8 / 26 to 32 | 9 / 32 to 46 |

A spare took 0.2 to 0.4 cores. A new run at load factor 4 on that cluster, with its preload as the jump, used all nodes again within about 10 s, and no call failed.

One machine with 32 vCPUs ran `sweep.py` with 200,000 files, 5 s of lag, 40 s of warm-up, steps of 11 s and `-XX:ActiveProcessorCount=8`. The 3 nodes were of the commit before.

| running cores | 3 nodes, two runs | 12 nodes with spares, one run |
| --- | --- | --- |
| all threads but the compiler's | 7.3, 6.4 | 8.9, or 1.2 to 1.4 times |
| the compiler | 0.8, 0.6 | 1.4 |
| client loops | 2.5, 2.2 | 2.6 |
| peer, control and ping loops | under 1.0 | 2.2 |
| appends to followers a second | 1,418, 1,436 | 1,436 |
| timestamp and term requests a second | 1,241, 1,292 | 3,316 |
| shard requests a second | 752, 619 | 6,126 |
| pings a second | 180 | 2,942 |
| dropped calls | 0 | 4,184, on a contended host |

What remains is the pings, and the reads of nodes that hold only a quarter of the replicas.

**The three other runs on 12 nodes gave no figure.** The one without spares ended with a timeout in its warm-up. One with spares was cut off by our time limit, after its spares had ended at 15,000 listings a second.
In the other, the generator ran out of file descriptors: its 8,000 clients now discover the nodes, and a client keeps every connection that a failover has opened. It now closes all but two of each client's, which has not run at that size.

## What failed first

- The first planner wanted the call rate above its minimum in every step for 20 s. `CallMix` pauses between its steps, so it never had spares. The rate is now a moving average.
- The coordinator planned only when a ping reply changed. A test with constant loads took 114 s instead of 34.

**The cost.** A sudden load meets four nodes instead of twelve for some seconds, and the spares' client paths may not be compiled yet. We have not measured the latency during that change, nor a node's failure while there are spares. The limits in `NodeLoadMeter` are judgements.

## Peer requests of a cached listing

`CallMix -Dlistings-only=true` with 500 listings a second, so that few share a round, and without spares. Two steps each, with the idle cluster's own requests included.

| requests per listing | 3 nodes | 12 nodes | required |
| --- | --- | --- | --- |
| timestamps | 0.64, 0.62 | 1.16, 1.15 | |
| terms; a quiet leader asks both followers at once | 0.52, 0.49 | 1.25, 1.24 | |
| both, which bounds the mean round trips | **1.2** | **2.4** | 1.5 and 2.5 |
| shard reads | under 0.002 | 0.005, 0.002 | 0.05 |

Entry 950 timed the round trips with a delay, and had 1.17 and 2.42.
