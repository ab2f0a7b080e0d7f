# The log's disk writes (not changed)

**Problem.** `/proc/PID/io` counted over 10 kB of writes per file on each index node, several times the size of its log records.

**Method.** `experiments/replication/AppendCost.java` writes and syncs records as `Segment` does, on ext4 without a journal and a virtual disk.
The ranges are three rounds on an almost idle machine, with the variants in sequence.

| 500-byte records | counted for the process, B | written to the device, B | p50, µs | CPU, µs |
| --- | --- | --- | --- | --- |
| no padding | 4,590 | 8,690–9,170 | 276–337 | 130–156 |
| 512 KiB of padding in one write (the product) | 171,560 | 5,340–5,540 | 190–214 | 82–83 |
| padding in writes of 4 KiB | 5,120 | 5,320–5,350 | 178–192 | 75–87 |
| `O_DIRECT` | 5,120 | 5,320–5,340 | 160–207 | 67–69 |
| `O_DIRECT` and `O_DSYNC` | 5,120 | 5,290–5,320 | 152–173 | 60–70 |

**The excess is accounting.** One large write creates large page-cache folios, and Linux charges the whole folio each time an append dirties it. ext4 writes only
the dirty blocks. The device receives one or two blocks per append and the padding once, which doubles the bytes of batches up to 64 KiB. Use `/proc/diskstats` to size a disk.
Flushes and compactions (entry 017) are real writes.

**Alternatives.** The program now alternates the variants at each append. On the loaded machine, padding by 4 or 32 KiB then saved 5 to 13 µs of CPU per small
append, and cost 10 to 32 µs more at 20 kB. `O_DIRECT` saved 11 to 15 µs, and 72 to 103 µs at 20 kB.

A lone rename takes over 2 ms, so the best variant would gain 2% of it, and appends are 2.4% of a node's CPU in the nightly cycle. In exchange, a follower that catches up
would be served from the disk instead of the page cache, and the data directory would need a file system with direct I/O. The log stays as it is.
