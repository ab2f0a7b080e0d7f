# First measurement of the cost of a listing

## Problem

50,000 listings/s on 5 nodes of 8 cores allow 800 µs of server CPU per listing, background load
included. We needed to know which size class uses it up.

## Measurement

`experiments/listing-load/ListingLoad.java` ran against three index processes, with 96 callers in a
closed loop for 7 s per row (one caller for the last two rows). Files are empty, and half the
directories have Spark's names and half Trino's. **The machine's 8 cores had a load average of 30**
from other work, and these are single runs. Server time is all CPU time of the three nodes, so it
includes their background work and compilation. The rates are not capacities.

| listing | per second | server CPU | client CPU |
| --- | --- | --- | --- |
| 10 files, cached on the node | 13,459 | 86 µs | 19 µs |
| 1,000 files, cached on the node | 6,295 | 127 µs | 49 µs |
| 100,000 files, cached on the node | 301 | 1.9 ms | 2.9 ms |
| 100,000 files, not modified | 524 | 0.6 ms | 2.2 ms |
| 100,000 files, recursive | 1.9 | 470 ms | 11 ms |
| 100,000 files, first load into a node's cache (new JVMs, load average 88) | 0.4 | 1,640 ms | 15 ms |

## What the profiles showed

- A cache hit does no per-entry work. Its largest single cost is `writev`, at 16% of 186 samples.
- A scan costs about 5 µs per entry, 250 times a hit. The shard's leader parses and encodes each
  slot, and the reading node parses it again, sorts it and converts it. The first listing after a
  commit pays this on each node, so it is the main risk to the 500 ms limit for 100,000 files.
- Sorting a scan's names took a third as long as reading them. Trying `String.compareTo` first gave
  133 to 179 ns per entry against 167 to 249 ns. The ranges overlap, so we did not keep it.

Reading the code also showed that change lists and large sorts ran on network threads. They now run
on the scheduler; the gain was not measured.

## Not tried yet

- Have each shard's leader return encoded blocks instead of whole slots. (Done in entry 065.)
- Validate a split directory with one message per node instead of one per shard.
- Let recursive listings reuse the cached blocks of leaf directories.
