# Importing sorted runs

**Problem.** An import ran at 53,000 to 71,000 entries/s on 8 cores (046-import-speed.md). 500,000/s on 32 cores leaves 64 µs of CPU per entry for the
three nodes, the store and the clients together.

## Profile

`bench large-index --entries 4000000 --import-only` under async-profiler, one run each, on 6 shared cores at a load average of 44 to 58.
The figures are µs per entry over the three nodes, without the JIT compiler's 43 and 36. Each change is attributed by its stack frames, not by a run of its own.

| part | before | after | change |
| --- | --- | --- | --- |
| compaction and flush | 19.6 | 10.5 | Prepares are packed as listing blocks, and an update's insertions share one history row. |
| applying the log | 7.7 | 4.2 | The same: two keys per entry instead of three. |
| messages between nodes | 14.5 | 9.7 | Smaller prepares, and no rescan |
| the final rescan for subdirectories and direct changes | 3.0 | 0.7 | Skipped if the directory was empty and the store listed only files. |
| filtering by retained tombstones | 3.8 | 0.8 | Two row keys per batch instead of two per object |
| packing | | 1.6 | |
| garbage collection | 8.9 | 8.7 | |
| all | 94 | 69 | |

The guess was that RocksDB's insertions dominated. They were 8%, and the profile is flat. So these were rejected unbuilt:

| option | objection |
| --- | --- |
| Ingest SST files | It saves at most the 8 µs of apply and flush. A batch is 222 entries per shard, too few for a file, and larger batches hold their locks longer. |
| No history for imported entries | A paged listing of a merged directory recognizes an adoption by its history. |
| Compress prepares with a general codec | It still serializes every key twice. The listing codec stores a shared name template once. |

The packer compares each slot with the one that unpacking would build, and leaves the shard unpacked if one differs. That is most of its
1.6 µs, and it means that a field added later cannot be dropped silently. Runs start at two entries, so the simulation's small directories use them.

## One large directory

Merged listings divide a prefix by its digits and take pages in any order (064-large-merged-listings.md). An import commits one resume position with each batch, so
that would need a task row per range. Instead it guesses where the next three pages start, requests all four, and keeps those that overlap their
predecessor. In `BatchListerTest`, 60 pages of counters or UUIDs take under 25 round trips. The commits of one directory are still serial.

## 32 cores

`bench large-index --import-only --max-lag 1s --listing-rate 5000`, one run each. The sizes and settings differ, and the CPU includes JIT compilation
and the listings, so the ratio is not the gain of the code alone.

| build | entries | `max-import-scans`, `max-import-entries` | entries/s | index µs per entry | listing p99 |
| --- | --- | --- | --- | --- | --- |
| before | 3 million | 16, 8,000 | 119,000 | 153 | 62 ms |
| after | 10 million | 64, 32,000 | 281,000 | 75 | 129 ms |

That misses both 500,000/s and a p99 of 100 ms, so the defaults stay at 16 and 8,000. The new build was not run with them on this machine.
The nodes used 21 cores. Nothing but those two bounds lets clients go first: import batches share the batch threads and the collector's pauses with them.
The next steps are a bound that follows the delay of the request threads, and one commit instead of three for a directory of one page.
