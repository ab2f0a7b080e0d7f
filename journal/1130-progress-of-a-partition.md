# 1130: One log index for a whole partition

**Problem.** `partitions` sent 15,300 shard reads a second to leaders, 0.6 for each read of a client. A node trusted its replica only for a shard that it had asked the leader about, and never for a scan.
With 625 new directories a second and Zipf's law over 625,000, most reads are a node's first of their shard. In a node's profile on 32 cores, the leaders' side took 4.9%, and the peer loops 7.5% more.

| option | verdict |
| --- | --- |
| **The leader reports a timestamp and a log index for the whole partition.** The write feed already says which shards have changed since. | Chosen. It is one request for each partition and node every 200 ms, while reads miss. |
| Send that pair with every reply to a shard read. | Each such read would wait for the partition's batch in flight, and not only for its own shard's. |
| List the locked shards in the reply. | A prepared transaction commits after its start, so the oldest start bounds the timestamp with one number. A long transaction then only sends more reads to the leader. |
| Scan shards of any size locally. | Every node's block cache would need all partitions, and the scan would leave the event loop. The limit is 256 slots. |
| Replace the cache of validated shards. | It answers for headers on nodes without a replica, and saves two point reads in a large directory. It stays in front. |

A follower learns a commit with its next append, so the node keeps the previous pair until it has applied the latest.
The replica runs the leader's own `ShardReader`, so a write that it applies meanwhile is undone from the history as usual.

Two smaller changes went with it. The writers of a task resolve its new directory at the same moment, so equal lookups at one timestamp share a request.
The scan of a shard of one block reads that block by its key, and then checks that no write-back has split it.

**Measurements.** In `partitions` on 32 cores, remote shard reads fell from 15,300 a second to 4,100, beside 590 of the reconciler's new batched reads ([1131](1131-bursts.md) has both runs). That includes the globs below and other changes.
The work moved more than it shrank: reads of the replica rose from 3.2 to 7.5% of a node's profile, and the peer loops only fell from 7.5 to 7.0%.
A first lookup takes two reads of the header, one of the horizon and one of a block. Passing the first header on is the next step.

**Tests.** Five rules are in `write-feed.txt`, and each fails its named test when removed. The test of the locks first passed without its rule: its coordinator was the leader, so the outcome that it dropped never was a message.

## Globs

The benchmark's glob listed each directory, which Hadoop's had stopped doing. Both now use `SiblingLister`.
That showed a weakness of the real one: for `region/*/*/*` it gave up on the region's recursive listing, because most entries were two levels down, and then sent one for each day.
One listing now serves all consecutive wildcards. A glob of 10,000 directories takes 4 requests instead of about 200 in Hadoop, and 10,100 in the benchmark; those are counted from the page sizes.
