# Index nodes on machines of their own

**Why one machine is not enough.** It saturates near 23 of its 32 vCPUs, and clients and store take 8 to 10 of them (entry 016). It also has 24 GB of free disk,
and the simulator needs about 0.5 kB for each of 40 million files. Three questions remain:

1. What is the key number of five nodes of 8 cores, with 40 million files? This needs 5 index, 4 store and 6 load machines.
2. Does a night at 11,500 files/s stay level? Index, clients and store should need about 29 cores. This needs 5 index, 3 store and 3 load machines.
3. Do 9 nodes serve twice the listings and creates of 3, and what limits them? This needs 9 index, 2 store and about 10 load machines.

**Expected limit.** The sequencer gets one request per node and round, so it should stay idle. But a round's reads are divided over 4 event loops
and all peers, so the messages between nodes carry fewer reads as nodes are added.

## What the runs showed

docs/performance.md has the figures, and entry 110 the three faults that had to be fixed first.

**The network was the limit.** Its single-threaded tunnel process took 0.5 to 0.75 cores on each loaded machine, and sent packets levelled off at 20,000 to 25,000 a second.
Index processes used about half of their cores or less at every rate. The sequencer's node was no busier than the others: its control thread took 0.16 cores with nine nodes.
Five nodes could not hold 12,000 files/s, so the night ran on nine.

**A timestamp round every 8 ms, not 2,** changed the p99 at 10,000 listings/s on five nodes from 310 ms to between 130 and 200, in one run before entry 110's fixes. Not adopted.

**Batched peer requests** (`experiments/rpc/batched-peer-requests.patch`). A busy node sends all small requests for one peer through one connection, reads after
at most 1 ms and writes after 8.

| creates/s in one directory | 3 nodes | 9 nodes | ratios |
| --- | --- | --- | --- |
| default | 35,700, 32,400, 49,300 | 55,800, 53,700, 62,200 | 1.56, 1.66, 1.26 |
| batched | 45,600, 24,800 | 87,300, 53,900 | 1.92, 2.18 |

On three nodes it also halved the median listing at 20,000/s, from 80 to 40 ms, in one run each. The nine-node listing run was cut off.
That supports the expected limit, although equal runs differed by a factor of 1.8. The patch applies to 590f4b7, and would also delay requests on a fast network.

**A rolling restart** of the five nodes, during the preload of 40 million files, failed no call.

**The night's p99 is unexplained.** By tenths it was 77, 100, 62, 70, 71, 135, 176, 197, 159 and 236 ms, so it stepped up at the kill. The leaders were balanced again at the end.
Candidates are clients that kept two connections active, the five-node cluster's measurement, which began in the same minute and may have shared hosts, and the
generators, whose live heap grew from 0.4 to 2.3 GB. A night with nothing else running would tell them apart.

## Batching by the round-trip time (adopted)

A node now batches only while its pings to that peer take 2 ms or more, and sends at once after an idle interval. These runs shared one set of machines.

| creates/s in one directory | 3 nodes, 15,000 writers | 3 nodes, 5,000 writers | 9 nodes, 15,000 writers |
| --- | --- | --- | --- |
| 590f4b7 | 45,400, 36,600 | 52,200 | 78,600 |
| batched | 24,800, 30,000, 45,900 | 57,200 | 104,600, 124,200, 93,800 |

One more batched run on three nodes overran its time slot, and four of its ten generators reported 7,800/s together.

**Perhaps a loss.** With 5,000 busy connections per node the tunnel lost packets, and calls took up to 7 s without batching and 16 s with it. A lost packet now stalls
all small requests to that peer, which may explain the low runs.

**A saturated machine also has slow pings,** and batching adds thread hops there. On 8 overloaded cores, three alternating runs had a median listing of 259, 105 and 49 ms
with it, and 49, 96 and 98 ms without. Builds ran beside the first. That shows neither a gain nor a loss.

On five nodes, a run of 30 s per rate with 1.7 million files had a p99 of 110, 140 and 264 ms at 5,000, 10,000 and 20,000 listings/s. It dropped no call.

## The second night and the second `full` run, at 68ce7d5

The open questions were whether the night's p99 steps up again after a kill, and whether batching brings five nodes under 100 ms. The machines were as many as before.

| night | first | second |
| --- | --- | --- |
| p99 by tenths, ms | 77, 100, 62, 70, 71, 135, 176, 197, 159, 236 | 90, 52, 87, 57, 64, 213, 76, 79, 89, 89 |
| dropped arrivals | 315,174 | 2,374 |
| slowest create | 11.3 s | 6.2 s |

Batching, entry 111's pacing and entry 021's store changed together, so the gain belongs to none alone. **The ratio of 1.0 flatters the run.** Its first sample had a p99 of 1.2 s.
The median of the samples' p99 was 67 ms in the first tenth, 51 in the second and 92 in the last, so a smaller step remains. Idle connections are not its cause: they send no pings.
Memory rose by 0.15 GiB from minute 6 to the middle, and by 0.17 GiB from there to the 96th sample.

**Five nodes still miss 100 ms.** At 5,000 listings/s the median fell from 30 to 21 ms and the dropped calls from 7,999 to 23, but the p99 stayed at 134 ms.
At 10,000 the generators' p99 ranged from 130 to 399 ms, on hosts with up to 58% steal time. The index machines were only about 30% idle although the index took 44 to 52% of their cores;
the tunnel and the kernel took the rest. Without machines on a real network, we cannot separate the product's share of this miss from the tunnel's.
