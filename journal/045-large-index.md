# First figures for a large index

One run of `listguard bench large-index` (1 million entries, 3 nodes, 18 partitions), on 8 cores with a load average
near 40. The times are upper bounds, and an index of this size is in the caches after a few reads.

| figure | value |
| --- | --- |
| disk per entry and replica | 99 bytes, and 541 MB of Raft log in all |
| import | 7,400 entries/s; 260 µs of CPU per entry over the three nodes, JIT compilation included |
| restart after `kill -9` | serves after 2.7 s, caught up after 3.5 s |
| rebuild from an empty disk | 6.4 s |
| cold lookup | 3.4 ms median, 28 ms p99 |
| cold listing of 1,000, 10,000 and 100,000 files | 46, 118 and 238 ms |

The import is the slow part. One node runs every scan, 16 at a time. Each scan is serial: a LIST, a read of the slots and
a two-phase commit for every 1,000 entries. Half of these entries are in five directories, so five scans set the pace.

A Flight Recorder profile had almost no Java samples. SOFAJRaft takes over SIGUSR2, which the JVM uses to suspend a
thread for a sample, and dumps its state each time.
