# 253: Reads from the local replica, behind one shared read index

**Problem.** Each lookup sent one request to a partition's leader, and each listing of a split directory 18. That was 0.9 to 1.3 shard requests per read.
Sealed directories (251) removed them, but needed a new stored field, a revocation before each first write, and three timing constants.

## Design

A node's timestamp round already collects its readers. After the timestamp it now sends one request to each leading node, for all partitions at once.

| option | verdict |
| --- | --- |
| Wait until the replica has applied the leader's commit index, as Raft's read index does. | Not built. A follower learns the commit index with the next append, so under write load each read would wait for a batch interval. |
| The reply names the directories written since the last reply. Only their reads go to the leader. | **Chosen.** No read waits for its replica, and a writer does nothing. |
| Send the request together with the timestamp request. | Not built. It saves a round trip, but a path could be resolved after a rename while the content is from before an earlier write. |

- A lone reader skips the request, so one caller's latency is unchanged.
- At most three requests to one node are in flight. A paused node thus delays three rounds, and later reads go to their leaders as before.
- A directory that keeps changing costs its readers one round trip more than before: timestamp, read index, leader.
- Scans stay at the leader. They are rare, and would need the replica's horizon.

## Measurements

`bench nightly --profile one-machine --max-lag 2s --files 400000 --warm-up 40s --duration 25s --listing-rate 5000,20000` on 32 vCPUs, one run each.
The second build also had `-XX:MaxTenuringThreshold=1` (255).

| | before, 5,000/s | after | before, 20,000/s | after |
| --- | --- | --- | --- | --- |
| index cores | 16.5 | 15.6 | 16.2 | 16.5 |
| p50 of a small first listing, ms | 5.1 | 4.4 | 11.2 | 9.4 |
| p99 of the size classes, ms | 33 to 62 | 26 to 50 | 79 to 109 | 76 to 93 |
| peer read requests per client read, the reconciler's included | 1.27 | 0.63 | 0.94 | 0.28 |

In a later run the nodes exchanged 2,800 to 2,900 read index requests a second at both rates. That is 0.14 per read at 5,000 listings/s and 0.045 at 20,000, each with one reply.
The remaining shard reads are those of deletes, of changing directories and of the reconciler.

**The gain in CPU is within the noise.** At 20,000/s the peer loops fell from 1.8 to 1.4 cores, but the row reads moved to the client loops, where each takes about 20 µs.
It is kept for the messages, which are what limits separate machines (018). It has not been run on those.

**Not built:** a cache of slots. At the hit rate that the workload's popularity suggests it would save about 0.3 of 15 cores.

## Tests

`ReplicaReadPropertiesTest` compares each replica read with the leader's answer for the same timestamp, on replicas that lag and advance between two row reads.
The simulation's nodes have such replicas too. It passed 50,000 seeds, and noticed the removal of each of the three conditions, after 1, 1 and 127 seeds.
