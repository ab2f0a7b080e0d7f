# 1101: Lookups from whole directories

**Problem.** At full size, lookups that missed the slot cache (951) took 15% of the client loops (1100). Readers look up each file of a new directory only a few times, so most misses are first reads, which no larger cache of single slots removes.
A node without a replica sends each to a leader.

| option | verdict |
| --- | --- |
| A larger cache of blocks in the replica | Half of a miss is the layers above it, and it does nothing for a node without a replica. |
| Load a directory at its first lookup | One lookup in each of many directories would pay for a scan. |
| **Load it once its single reads have cost as much as the load** | Chosen. No pattern costs more than about twice its best. The constants, 4 reads plus one for 16 slots, are estimates from the profile. |
| Send the stored blocks instead of slots | It would make a load several times cheaper, but needs another reply format with its own undo. Not built. |

No caller waits for a load. The entries are hashed into buckets of 16, each encoded like a block. A write to the directory drops it, and one that was written in the last second is not counted.
Merged directories, and those above 32,768 slots, keep the cache of single slots, which shrank from a 24th of the heap to a 64th.

## Measurements

| `CallMix`, one node, 270,000 files, share of the client loop by async-profiler | e9135f9c | with 1100 and this |
| --- | --- | --- |
| a lookup, from its timestamp to its entry | 10.5% | 6.0% |
| of which reads that missed the caches | 5.9% | 1.0% |

| `CallMix`, 12 nodes, 1,500 reads a second, 13,500 files; 10 to 20 s / 20 to 30 s after the start | before | after |
| --- | --- | --- |
| shard requests per read | 0.35 / 0.29 | 0.15 / 0.06 |

The second build also had the replicas' first reads of quiet shards, which at most a quarter of the lookups can use on 12 nodes.

**Not solved.** On 12 nodes each node loads every busy directory, so the cluster does that work 12 times. The directories of 100,000 files, 2% of the lookups, are still read slot by slot.
