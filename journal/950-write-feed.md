# 950: The write feed replaces the read index

**Problem.** A cached listing waited for the running timestamp round, its own round, a read index (253), and often the shards' leaders too.
The last was a defect: a listing was validated at the node's latest timestamp, which the read index did not cover once a round trip exceeded the pacing.

## Design

A batch knows its shards when it asks for its timestamp, and a transaction passes through the sequencer to commit. Both now name their shards, and each grant
carries the names since the caller's last one. [architecture.md](../docs/internals/architecture.md#ordering) has the rules.

| question | options | choice |
| --- | --- | --- |
| How does a node know that nothing changed? | A lease saves the last round trip, but a clock fault would bring a deleted file back. Sealed directories (251) cost writers a commit. | The feed: no clock, and no new message. |
| What is announced? | The prototype named directories, so one create in a split directory cost each node 18 requests. | Shards. A node derives the directory. |
| Are updates with only conditions announced? | Leaving them out saves a few validations, but a new kind of update could then be missed silently. | Yes, every shard of an update. |
| How does a node keep the feed? | The prototype's exact log of 100,000 pairs covers one second at 100,000 writes a second, and then knows nothing. | Two arrays of 262,144 timestamps, indexed by hash. They never forget, allocate nothing and take no lock. 5,000 written directories invalidate under 3% of the others. |
| What if a node falls behind? | The sequencer could send what it still has. | It sends "unknown" alone, since the node must validate every shard anyway. A grant has at most 65,536 writes. |
| Is the feed replicated? | That would put every batch into the sequencer's log. | No. A new leader's answer is "unknown", which costs one request per cached shard that is read again. |
| How many rounds are in flight? | With one, a caller first waits half a round trip. | Four. A writer must keep the timestamp of its own round, even if a later grant arrived first. |

A dropped shard's slots expire without a write, so a node keeps nothing about one. A write-back of blocks changes no slot, and is not announced.

## Measurements

Proxies delay the traffic between nodes by 40 ms per round trip, so that the median counts round trips. One client sends 200 reads a second, open-loop, to the last node,
which does not lead the sequencer, beside 5 creates a second elsewhere. Each cell is one run of 6 s on 4 cores. The 12 nodes with the feed also had the slot cache of 951.

| median in round trips; shard requests per read | listing, one shard | listing, 18 shards | lookup |
| --- | --- | --- | --- |
| 3 nodes, 591756b7 | 3.3; 0.49 | 3.6; 7.2 | 2.7; 0.002 |
| 3 nodes, feed | **1.17; 0** | **1.17; 0** | 1.20; 0 |
| 12 nodes, 591756b7 | 5.0; 0.62 | 5.4; 10.9 | 5.0; 0.73 |
| 12 nodes, feed | **2.42; 0** | **2.42; 0** | 2.49; 0.08 |
| 12 nodes in three zones, with no delay inside a zone, feed and relay | 1.32; 0 | 1.29; 0 | 1.26; 0.08 |

**The cost** is more rounds while round trips are long: 0.49 timestamp requests per read instead of 0.16 on three nodes. With no delay it was 0.35 instead of 0.21.
Twelve nearly idle nodes took 1.2 cores instead of 1.0, and 1.4 with the relay. Twelve busy nodes have not been measured.

## The relay

A request from outside the sequencer's group has no term that counts, so the leader asks its followers: two round trips. The member in the caller's zone now passes it on with its own term.
Without zones there is no relay. It would save no time, and a paused follower would stall the nodes behind it until its pings time out.
Each relayed request still reaches the leader. Merging them into the member's own rounds would make the leader's load independent of the node count, but the member would need its own copy of the feed's log.

## Does the simulation notice a missing rule?

The prototype passed 300 seeds without its rule for a new sequencer. An idle node asks for a timestamp every 100 ms, so it rarely misses a write that only the old leader knew of.
`NEW_SEQUENCER` now starts with that schedule: a node caches a directory and is cut off, a file is deleted, the sequencer moves, and the node lists again.
`experiments/rule-removal/write-feed.txt` has the rules.

| removed rule | noticed by |
| --- | --- |
| a new sequencer's "unknown" / a node's reaction to it | the second / first seed of `NEW_SEQUENCER` |
| a batch's or a commit's announcement; the check of a cached listing or shard | the first seed |
| a read of named slots validates no shard with a lock | the 14th seed |
| the replica's log index, and its later writes | each seed of `ReplicaReadPropertiesTest` |
| the feed's overflow, the order of grants, a writer's own timestamp | `WriteFeedTest`, `TimestampSourceTest` |
| callers share only a later request | `TimestampSourceTest`, but none of 150 seeds, since callers now rarely wait behind a running round |

`verify faults` with four workers on 4 cores found no violation: on three nodes in 49,359 operations under 19 faults, with a restore, before slots were in blocks,
and on five nodes in 23,663 under 8 faults, after that. Neither has zones. `verify membership` has, and so uses the relay while there are more than three nodes: no violation in 64,547 operations.
The simulation, which has no relay, passed seeds 450 to 2,449 at 002a4eda, with 10,582 faults.

**A rule that turned out redundant:** a shard's state is not used below the timestamp at which it was read. No seed and no test notices its removal, because a lookup also
compares the header's last change with its own timestamp. It stays for the expired header of a dropped directory, and is not in the list.
