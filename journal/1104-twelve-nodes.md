# 1104: Why a load costs more on twelve nodes

**Problem.** On 12 machines the customer's load took 22 cores, and at four times that load a node sent 66,000 to 89,000 TCP segments a second, near the network's limit.

**Method.** `CallMix` with 27,000 calls a second from 8,000 clients, on 32 vCPUs that ran nothing else. It has no reconciler and no store traffic, which hides the work that is the same on both sizes. One run each.

| per call | 3 nodes | 12 nodes | 12 nodes with entries 1100 to 1103 and the ticks |
| --- | --- | --- | --- |
| CPU, µs | 99 | 632 | 584 |
| of which client loops / the log | 45 / 19 | 202 / 148 | 173 / 152 |
| timestamp requests | 0.035 | 0.54 | 0.56 |
| log appends to followers | 0.045 | 0.28 | 0.29 |
| term requests | 0.037 | 0.96 | 0.33 |
| shard requests | under 0.002 | 0.105 | 0.010 |
| TCP segments | 1.36 | 4.71 | 4.20 |
| p50 / p99 of a read, ms | 3.5 / 7 | 2.3 / 10 | 2.1 / 14 |

**Each of the twelve nodes took itself for quiet.** It had about 160 active connections in 100 ms, below the 200 at which loops poll, and too few concurrent callers for a `Pacer`.
So nearly every read had its own round, and every second write its own log entry.

**Wrong guess:** that the packets were lookups and forwarded writes, spread over eleven peers. We built the ticks for that first.

## Changes

| change | reason |
| --- | --- |
| Client loops poll from 100 active connections, and every `Pacer` of such a node has its longest idle timeout. | Many connections show that few callers wait for each reply, whatever their concurrency. |
| With five or more nodes, a polling node sends small reads and writes to each peer once per tick, and late replies leave with the next batch's. | It bounds those packets to about 6,000 a second per node. Timestamps, prepares and scans do not wait. |
| A busy audit log syncs every 24 ms instead of 8. | Its syncs were 4% of a node on 12 machines, where deletes never pause. |

| one twelfth of that load on one of three nodes; four cores of a busy machine, first-tier compiler, two steps | before | with the first change |
| --- | --- | --- |
| CPU per call, µs | 1,130, 1,110 | 863, 846 |
| timestamp requests | 0.52, 0.54 | 0.23, 0.22 |
| log appends to followers | 0.45, 0.50 | 0.32, 0.34 |
| TCP segments | 3.9, 4.1 | 2.9, 2.8 |
| p50 / p99 of a read, ms | 2.5 / 12, 2.4 / 8 | 4.3 / 16, 4.3 / 12 |

**The trade is 2 ms for each read,** and up to 3 ms for a lone write, on a node with 100 to 200 active connections. The other two nodes had no clients, so their batches were not paced.

**Not measured:** the first change on 12 nodes, and the gain of the other two. Twelve nodes on four cores were saturated with and without the ticks, at 7.5 to 9.4 segments a call, and the quiet run probably never reached them.
Five nodes with 1,400 calls a second at one of them nearly saturated those cores too. Their CPU time was the same before and after the first change, with 5.1 to 5.3 against 4.6 to 5.2 segments a call, a p50 of 11 to 12 against 9 to 15 ms, and a p99 of 41 to 61 against 37 to 107.

## What stands in the way of 1.5 times

A round, a poll or a batch costs the same for one caller as for 30, and each node has its own. Twelve nodes at 2 ms make four times the rounds of three, and nine of them need a confirmation too.
Pings every 50 ms add 2,600 requests a second, against 120. Only longer delays would remove those costs, on nodes that have CPU to spare.
