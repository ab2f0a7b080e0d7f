# Cold loads: shards return blocks

## Problem

The first listing after a commit loads the directory on each node. Entry 063 measured 1.6 s of CPU for
100,000 files, against a limit of 500 ms. Most of that was probably compilation in new JVMs: warm nodes took 0.4 s.
In their profile, RocksDB's iterator took 17%, sorting names as strings 17%, and parsing, encoding and
parsing again each slot 17%.

## Roofline

The iterator costs about 0.5 µs per row, and encoding a block 0.06 to 0.13 µs per entry. So a load from
rows needs about 60 ms of CPU, which 18 shards share. Only storing encoded blocks would avoid that, and
every create would pay for it.

## Change

A shard's leader takes the length and time from the stored bytes without building a message
(`ListedFileParser`), and returns its files as one listing block. That needs no new format, and sends 8 to
25 bytes per file instead of the whole slot. The reading node sorts byte keys once. Directories, and
names whose later writes were undone, still travel as slots.

`ListingLoad single:FILES:2` with `listing.cache-size=1KiB`, after 24 s of warm-up, on the same data. CPU
time is that of all three nodes without their compiler threads, so it includes idle background work. One run
of each, on 8 cores at a load average of 14 to 53.

| one caller | before | after |
| --- | --- | --- |
| 100,000 files, CPU | 396 to 498 ms | 206 to 210 ms |
| 100,000 files, latency | 435 to 590 ms | 120 to 137 ms |
| 10,000 files, CPU | 31 ms | 25 ms |
| 10,000 files, latency | 49 ms | 26 ms |

A first comparison showed a loss. It had compared warm nodes with restarted ones, in which the compiler
took half of the CPU time.

A cached directory is now loaded again if more than an eighth of its entries changed. That ratio is an
estimate from the cost of a history row and a lookup, and its gain was not measured.

## Why we stopped

In `bench nightly` at 10,000 listings/s on 32 cores, scans took 0.5% of the index's CPU time, reading
changes 0.3% and encoding 0.1%. First listings of 100,000 files had a p99 of 186 ms, when those of 10
files had 111 ms.
