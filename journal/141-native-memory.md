# Native memory

**Problem.** A node with a 3 GiB heap had 6.9 GiB resident in the nightly cycle. The limit is 8 GiB through a whole night.

| part | bound before | now |
| --- | --- | --- |
| blocks, indexes and filters | 1.5 GiB less the memtables | 1 GiB |
| memtables | flushed at 512 MiB; at most 128 MiB per group if the disk stalls | the same |
| direct buffers: the listing cache, its evicted blocks and Netty | the heap size | 2 GiB |
| the JVM's code, classes, stacks and collector | 0.25 GiB in one sample of a small run | the same |
| freed memory that glibc retains | none | **none** |

Evicted listing blocks are freed only by a collection of the old generation, which their small Java objects hardly fill. So they can accumulate up to
`-XX:MaxDirectMemorySize`. This follows from the code and was not observed. The listing cache also keeps deleted directories until it is full, at about 15 bytes per file.

## What glibc retains

Early in a nightly run, two nodes had 275 and 309 MiB allocated, and 178 and 173 MiB retained. `experiments/compaction/NativeMemory.java` writes and reads
on 25 threads with a quarter of the default cache and write buffer.

| variant | peak resident, MiB | at the end | CPU, s |
| --- | --- | --- | --- |
| memtables charged to the block cache | 605 | 597 | 17.8 |
| with `glibc.malloc.arena_max` of 8, 4 and 2 | 575, 552, 537 | 561, 548, 527 | 17.6, 16.5, 17.2 |
| with `-XX:TrimNativeHeapInterval=1000` | 540 | 452 | 20.5 |
| charged to the block cache, three later runs | 607, 602, 608 | 607, 602, 601 | 14.3, 14.8, 15.2 |
| separate budgets (adopted), beside those runs | 557, 558, 565 | 546, 553, 511 | 14.7, 14.3, 14.8 |

With one budget, blocks took the memtables' share after each flush, while the writers' arenas kept the freed memory.

**Wrong guess.** Separate budgets were expected to save the whole write buffer, 128 MiB here. They save 45, and the cache is smaller.

**Not adopted.** Fewer arenas make request threads share locks with low-priority compactions. Trimming holds each arena's lock and splits the huge pages of entry 011.
Their effect on p99 was not measured, so both remain options for an operator.
