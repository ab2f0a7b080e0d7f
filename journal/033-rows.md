# Rows in RocksDB

**Layout.** Each group has its own database with no write-ahead log, so a Raft snapshot is a hard-linked checkpoint. The databases
share one cache, to which memtables, indexes and filters are charged. A log entry is already a RocksDB `WriteBatch`, so Java does
not parse it. The applied index is written with each batch. That lets the checkpoint run while entries are being applied, because a
replay skips whatever the checkpoint already includes.

experiments/replication/RowStoreBenchmark.java uses one thread and a million synthetic rows of 174 bytes, 48 of them random. The
ranges are three runs on a heavily loaded machine.

| measure | result |
| --- | --- |
| disk per row, after the flush (LZ4) and in the bottom level (zstd) | 68 B and 56 B |
| apply, in key order | 1.0 to 2.0 µs per row |
| lookup of an absent key, and of a present one | 1.4 to 2.0 µs, and 7.4 to 8.4 µs |
| scan of 100,000 rows, a third of them uncached | 54 to 123 ms |

## Delete markers

**Problem.** A scan steps over every delete marker in its range. Scanning 100,000 freshly deleted rows took 24 to 53 ms.

| option | result |
| --- | --- |
| Flush when a scan skips 5,000 memtable keys, and compact a file with 1,000 markers in 2,000 keys | An emptied queue was scanned in 0.2 to 0.4 ms. But while the queue was in use, RocksDB rewrote the whole 56 MB bottom level without a pause, for level-0 files of 30 to 300 KB. Each file spans from the applied-index key to the queue, and so overlaps every table between them. |
| The same with 20,000 skips, and 25,000 markers in 50,000 keys (chosen) | The emptied queue took 2.4 ms. The 100,000 deleted rows took 61 µs after 3 s. Only a mass delete forces a compaction. |
| RocksDB's `min_tombstones_for_range_conversion` | Not run. Its recent fixes (RocksDB pull requests 14573, 14595 and 14654) include cases in which it hid live keys. |

**Open.** Neither setting makes a busy queue cheap: a round of 100 puts, a scan from the queue's start and 100 deletes took 4 to
7.5 ms with both. A reader of such a table should resume from a cursor.
