# Importing 100 million entries

## Problem

Entry 045 measured 7,400 entries/s and blamed the serial scans. That was only partly right. The same code imports 24,000 a second when
the machine is less loaded, and 40% of the CPU of a run of 1 million entries is JIT compilation. The code did have waste:

- One node ran every scan, and a conflict, such as the directory's own split, ended a scan until the next pass over the queue.
- Every key was listed twice: once to adopt it, and once to look for direct changes.
- A slot took six point reads: two each in the filter, the prepare and the resolution.
- Thousands of imports could queue in the limiter that holds, purges and staging deletes use.

## Changes

Each row adds one change. The figures are single runs of `bench large-index` on 8 shared cores, at a load average of 18 to 26 for 1 million entries and
26 to 43 for 4 million. CPU is that of the three nodes without their compiler threads. At a load of 41 to 77 the same builds took 185, 175, 192,
142 and 155 µs for 1 million, so differences of 10% are noise.

| change | 1 million: entries/s | µs per entry | 4 million: entries/s | µs per entry |
| --- | --- | --- | --- | --- |
| none | 23,800 | 156 | 24,300 | 150 |
| every node imports, with a limiter for imports alone | 25,500 | 142 | | |
| no second LIST for entries written since the scan began | 23,500 | 148 | 34,900 | 115 |
| four pages per commit, prefetch, split first, slots read only after a conflict | 24,400 | 130 | | |
| one range check per shard instead of point reads | 29,800 | 123 | 32,200 | 100 |

The four parts of the fourth row were not measured apart. The last two rows save CPU, but these runs do not show a higher rate from them.

The simulation's directories fit in one page. So it also ran 800 random seeds with one key per batch and the range check on every
adoption, with no failure. `ImportTest` uses short pages.

The XML parser and the simulator were suspects, and were left alone. The store client took 6% of the nodes' samples, and the simulator 5.8 µs per entry.
Writing entries without a two-phase commit was rejected unbuilt, because an entry and its ownership row are in different partitions and must be atomic.

By the row sizes, an entry takes about 700 bytes of log. A large snapshot would then be outdated when it arrives, so a node pauses its requested
imports while it sends one. Only a simulated test shows that pause.

## The full run

docs/performance.md has the figures. The mean of 53,000 entries/s missed the goal of 60,000. The rate was 71,000 once most other work had ended.
At the mean, 2 billion entries would take 10.5 hours.

The bottleneck has moved to compaction, which took 12% of the nodes' CPU early in a run of 10 million entries, and about 40% at 27, 50 and 96 million.
A flush writes 2 to 3 MB with rows of every table, so it overlaps the whole base level. At 27 million entries, one compaction of a few such files rewrote
all 66 MB of a partition. RocksDB logged 22 write slowdowns over the 57 databases. A higher level-0 trigger, or a separate column family for history
and prepared rows, should help. Neither was tried.

## A repeated import under lag past the bound

Such an import can add a deleted name again, and this remains open. Once the tombstone is pruned, the index has no record of the name, so a stale
listing cannot be told from a direct write. These options were rejected unbuilt:

| option | objection |
| --- | --- |
| Confirm each new object with a HEAD or a later LIST | Lag past the bound deceives those too. |
| Skip objects older than the previous import or the last prune | It hides real objects for good: those written before an unrelated prune, or that the previous import missed. |
| Skip objects that have the reconciler's stamp | A direct copy can keep the stamp, and adopted objects have none. |
| Keep the date of every deleted key | Sound for files, but it is a permanent tombstone for 40 million deletes a night, and a common prefix has no date. |
