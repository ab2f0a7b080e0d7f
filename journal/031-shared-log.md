# The cost of append and confirm

**Problem.** Every write pays for an `append`, and every operation for a `confirm`. With the library's defaults an unbatched entry
cost 1.6 ms of CPU over three replicas, and a ReadIndex took 0.5 ms.

**Method.** experiments/replication/ReplicationBenchmark.java: three JVMs on one 8-core VM and one disk, closed loop, 8 s of warm-up,
windows of 2 to 3 s. variants.patch beside it turns each change on by a letter, and keeps the losing designs. Other work held the
load average at 10 to 27, so **rates and latencies vary twofold between runs**. Context switches per call vary far less, and the
decisions rest on them. Every completed run is shown. CPU is summed over the nodes, without the JIT compiler.

## append

Entries of 200 bytes. Each row adds one change to the row above.

| variant | 19 groups: switches | CPU µs | calls/s | 1 group: p50 µs |
| --- | --- | --- | --- | --- |
| one RocksDB log per group | 26.5, 26.4, 27.1 | 1427, 754, 797 | 3239, 5710, 6155 | 1263, 842, 837 |
| `s` one shared log | 24.0, 24.1, 24.0 | 1231, 611, 648 | 3054, 6478, 8315 | 1364, 797, 854 |
| `p` zeros written ahead of the log's end | 21.7, 23.1 | 1141, 605 | 2866, 9300 | 1043, 760 |
| `f` the follower appends on its network thread | 20.6, 20.6 | 741, 680 | 4733, 3435 | 833, 651 |
| `r` the leader handles replies on its network thread | 18.5, 18.5 | 457, 669 | 11918, 5263 | 522, 722 |
| `w` the appending thread also sends (not adopted) | 16.4, 16.1 | 502, 436 | 7217, 12235 | 558, 508 |

**Wrong guess.** One shared `fdatasync` was expected to be the large gain. It saved 14 to 19% of the CPU in each round. A sync on
this disk takes 0.3 to 0.5 ms, and most of the cost is thread wake-ups. The shared log has a second benefit: the high-water mark
becomes one number (032-restart-rule.md).

`w` saves two more switches, but it recognizes SOFAJRaft's thread by name and depends on which locks that thread holds.

**Roofline.** One group needs a round trip and a sync, 0.35 to 0.55 ms here, and the adopted variant's median was 0.52 to 0.72 ms.
CPU is far from its limit: the 18 switches come from SOFAJRaft's three queue threads per group, and only a Raft library without
threads of its own would remove them. Batching hides them under load. With 1 MB batches of random 200-byte rows, a row cost 3.8 µs
of CPU per replica, two thirds of it in the apply thread's RocksDB write (one run).

## confirm

`confirm` needs only to know that no later term has a leader. A later leader has synced its term on a majority, so each follower
just returns its term from a volatile field, on its network thread, over a connection that carries no entries.

| variant | switches | CPU µs | p50 µs |
| --- | --- | --- | --- |
| `i` SOFAJRaft's ReadIndex over our transport | 18.0, 15.3, 15.5 | 2574, 1809, 1874 | 3317, 1444, 1508 |
| term query | 7.9, 7.5, 7.2 | 469, 476, 353 | 93, 111, 64 |
| roofline: blocking TCP echo in one JVM | | | 18, 18, 16 |

The load average was 110 to 220, which exaggerates the gap and put every p99 above 10 ms. At about 15, the term query had a p50
of 83 and 158 µs and a p99 of 1069 and 371 µs. One hand-off remains, from the caller to the connection's event loop.
