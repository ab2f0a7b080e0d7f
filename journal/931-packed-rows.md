# Ownership rows and retained tombstones in blocks

**Problem.** A file's natural key had its own `OWNED_OBJECT` row and then its own `RETAINED_TOMBSTONE` row: 3.9 of the 13.8 row writes in the production profile, and 450 log bytes.
The reconciler writes them for hundreds of siblings at once. Both must stay exact sets of names (journals 070 and 157).

## Where to pack

| option | verdict |
| --- | --- |
| New set operations in `Update` (add, remove, require none), with locks on blocks | Not built. A lock on a block makes unrelated names conflict, and about 30 callers would change. |
| **A decorator of the partition's `Leadership`** | Built. It expands blocks for each read and packs each batch. A put, a delete and `expect_absent` already are those set operations, and the compression of prepares (journal 930) removes their repeated keys. No caller changed. |

Blocks are in the table of their rows. A block's key is an exclusive upper bound that ends in 0xFE, which UTF-8 never has. So one forward seek finds a name, a scan merges
staging keys' plain rows with blocks in one RocksDB snapshot, and the migration tells converted rows from others.

## Single changes

Half of the load deletes single files, so some claims end with one name. Rewriting its block would log up to 2 KiB instead of 94 bytes.

| option | verdict |
| --- | --- |
| Small blocks | They give most of the gain away for random names. |
| Loose rows beside the blocks | Each costs a second write when it is merged, and a read must scan an unbounded number of them to reach the block. |
| **One patch row after each block** | Built. It is rewritten until its versions add up to the block's size, and then merged. So the bytes per change grow with the square root of the block's size. |

A patch is written without decoding the block, except for the first name. A patch that would remove half of the block is merged at once, so a block is never empty without being deleted.

## Results

`experiments/reconciler-cost/run.sh`, per file, one deterministic run each. "Before" has the compression of journal 930 in the first column, and is 591756b7 in the others.

| load | table | before | after |
| --- | --- | --- | --- |
| nightly mix | `OWNED_OBJECT`, natural | 2.00 writes, 150 B | 0.02, 10 B |
| | `RETAINED_TOMBSTONE` | 1.00, 91 B | 0.005, 5 B |
| | all tables | 12.8, 1,580 B | 9.8, 1,359 B |
| `JOBS=10:1000` | `OWNED_OBJECT`, natural | 2.00, 147 B | 0.20, 12 B |
| | `RETAINED_TOMBSTONE` | 1.30, 102 B | 0.13, 31 B |
| one delete in 12 s, in random order, of 2,000 files | `OWNED_OBJECT`, natural | 2.00, 147 B | 1.08, 106 B |
| | `RETAINED_TOMBSTONE` | 1.04, 93 B | 1.11, 286 B |

The last case is the worst, and its tombstones take **more bytes than before**: each claim has one name, and each retained tombstone has its own 20 bytes of dates.
With blocks of 4 KiB those tombstones took 389 B, so the limit is now 2 KiB. The same files log about 1,000 bytes less in claims and prepares.

`experiments/packed-rows/PackedRowCost.java` measures thread CPU time on RocksDB, with 100,000 names in the memtable. These are the two warm rounds, on a busy machine.

| per name | plain | packed, Spark's names | packed, a UUID in each name |
| --- | --- | --- | --- |
| put in batches of 256, with packing and one apply | 0.5 to 0.8 µs, 83 B | 0.9 µs, 7 B | 0.9 to 1.1 µs, 47 B |
| single delete, the same | 5.3 to 6.5 µs, 94 B | 17 to 20 µs, 148 B | 14 to 20 µs, 252 B |
| point read | 2.8 to 4.0 µs | 10 to 15 µs | 7 to 8 µs |
| point read in a directory without rows | 0.6 to 0.9 µs | 2 to 3 µs | 2 to 4 µs |
| scan | 0.3 to 0.6 µs | under 0.1 µs | under 0.1 µs |

So the leader saves no CPU on a write. The gain is in the followers' applies, the flushes and the compactions, which this does not measure.
A point read lost its Bloom filter and is three times as dear. `BatchReader` therefore keeps scanning packed rows while it skips up to 256 for each key, instead of 4.

## A wrong guess

Storing each key as its difference from the previous one seemed enough on paper. But the row that hides a name only at its path has the name and a NUL, and alternates with the name's own row,
which leaves neighbours no common suffix. The NUL is a flag instead, and values are in a dictionary because they alternate too.

## Checks

`PackedRowOracle` keeps the plain rows beside every simulated partition and compares after each batch. It fails within 60 seeds for each of the five removals in
`experiments/rule-removal/packed-rows.txt`. `PackedRowsTest` migrates random old rows in small pages, and then compares reads with arbitrary bounds against a map.
