# Slots in blocks, with the history as their redo log

**Problem.** In the production profile a file's life wrote 13.8 rows on every replica (entry 900). `ENTRY`, `TOMBSTONE`, `HISTORY` and `SHARD_HEADER` were 5.4 of them, and 785 of 3,745 log bytes.
Every row is inserted, flushed and compacted three times. [slots.md](../docs/internals/slots.md) describes the result.

## Options

| option | verdict |
| --- | --- |
| Blocks, written through on every call | Not built. A create would log a block of 3 kB instead of 335 bytes. |
| Blocks, with a delta table beside them | Not built. The horizon could not lose a write, but each batch would write a third row for each shard. |
| **Blocks, with the history as the redo log** | Built. Two rows for each shard and batch. |
| One table for entries and tombstones | Not built. The pruner would read every block of a directory to find one tombstone, and a listing every tombstone. |
| Columns | Not built. Row-wise differences give 44 bytes for a copied file with Spark's name, of which 24 are its ETag and commit token. One codec then serves blocks and records. |
| A patch row above the blocks, for sparse writes | Not built. It postpones the rewrite of a block, but writes that are scattered over a large directory still cost one block each. |

## What the first design had wrong

- **"The delta is the history after a timestamp" loses writes.** A transaction is resolved after its commit, so its record can be older than a write-back that did not include it.
  Records now have a position, which ascends in log order and is never below their timestamps. Without it the simulation fails at its fourth seed.
- **The switch to the natural key was in no history,** because no read undoes it. It is now pending like any write, without a replaced slot.
- **Readers need no immutable pair of blocks and delta.** They already undid writes after their timestamp, with the header read after the slots. So it is enough that each slot is not older than the first header.
  That also lets a follower read a dirty shard from its own rows, where the design had sent it to the leader.
- **Nothing has to write back first.** Splits, drops and backups read through the same view. The horizon does not wait for a write-back either: it stops at the oldest `DIRTY_SHARD` row.
- **A write-back after 10 s made sparse writes dearer than rows.** See below.

## Counts

`experiments/reconciler-cost/run.sh`, one deterministic run each, before at 36dec479. Row writes / log bytes per file in the five tables of slots.
Its creates arrive 200 at a time, which favors records. The first three lines had a write-back delay of 10 s.

| load | rows for each slot | blocks |
| --- | --- | --- |
| 100 jobs of 10 files, recursive delete | 7.11 / 823 | 1.69 / 255 |
| 20 jobs of 120 files, recursive delete | 5.17 / 759 | 0.18 / 117 |
| 2 jobs of 1,000, ten single deletes a second in random order | 7.03 / 872 | 2.39 / 644 |
| 1 job of 10,000 (18 shards), the same deletes; delay 10 s | 9.38 / 1,123 | 4.30 / **1,824** |
| the same, delay 60 s | | 2.99 / 833 |
| the same, delay 60 s, blocks of 32 | | 3.33 / 844 |
| the same, delay 120 s | | 2.76 / 638 |
| the same, delay 170 s | | 2.67 / 578 |

In the fourth line each write-back found five deletes in nine blocks. The default is 60 s. A longer delay logs less, but holds more deltas in the heap. Smaller blocks gained nothing there.
One write a minute to each of many large shards still costs a block, about ten times its old row.

## CPU

`experiments/slot-blocks/run.sh`: one partition on RocksDB, 200 directories of 2,000 files, 4 calls in a batch, one run each on a pinned core of a busy machine.
It is the calling thread's time, for evaluation and one apply. Flushes, compactions and the other two replicas, which gain most, are not in it.

| per file or lookup | 591756b7 | blocks, Spark's names | blocks, random names |
| --- | --- | --- | --- |
| create, with its write-back | 8.8 µs, 2.25 rows, 335 B | 8.3 µs, 0.52 rows, 220 B | 14.3 µs, 0.52 rows, 268 B |
| switch | 4.7 µs, 1 row, 245 B | 4.5 µs, 0.02 rows, 44 B | 4.9 µs, 0.02 rows, 74 B |
| delete, with its write-back | 18.4 µs, 3.25 rows, 438 B | 11.7 µs, 0.53 rows, 120 B | |
| lookup in 5 directories | 9.8 µs | 3.9 µs | 3.9 µs |
| lookup in all 200, which outgrow the cache | 11.2 µs | **23.3 µs** | **28.7 µs** |
| the same, of an absent name | 9.6 µs | **23.1 µs** | **28.1 µs** |
| scan for a listing | 2.1 µs | 0.54 µs | 0.49 µs |
| scan of whole slots | 2.7 µs | 1.1 µs | 1.1 µs |

A second run with Spark's names, under a profiler, took 11.3 µs for a create and was otherwise within 20%. A write allocates about a fifth more than before.

**A cold lookup costs twice as much.** The profile has 70% of it in RocksDB's seek, which visits every level, and under 5% in decoding. A shard with one block now uses a point read.

Larger shards would need the bounds of their blocks in memory or in the header.

With that point read, and 10,000 directories of 40 files:

| per file or lookup | 591756b7 | blocks |
| --- | --- | --- |
| create | 10.6 µs, 2.25 rows, 335 B | **13.7 µs**, 0.70 rows, 278 B |
| switch | 4.6 µs, 1 row, 247 B | 4.0 µs, 0.05 rows, 40 B |
| delete | 12.8 µs, 3.25 rows, 439 B | **17.0 µs**, 0.63 rows, 120 B |
| cold lookup; of an absent name | 9.3 µs; 7.6 µs | 8.9 µs; 8.2 µs |

So the leader's thread takes 6.6 µs more for such a file's life, and each replica has 5.1 fewer rows to apply and compact. Part of the loss may be the search for the oldest `DIRTY_SHARD` row, which passes the delete markers
of the earlier ones: with ten searches for every 400 files instead of one, the creates of a warm-up round took 59 µs on a shared core. A leader searches once a second. It could keep a lower bound in memory instead.

## The whole system

`bench nightly --profile production` with 5 s of lag on 32 idle cores, three alternating runs of b7be65d5 and addbd9e7. The latter adds slot blocks, and a change to the waits of merged directories.

| | before | after |
| --- | --- | --- |
| row writes per file | 11.0 | 6.2 |
| log bytes per file | 1,651 | 1,147 |
| index cores | 9.9, 9.6, 8.9 | 10.1, 8.8, 10.1 |

**There was no measurable gain in CPU.** The prediction was 220 µs per file, or 1.1 cores. The client loops take 3.5 cores, and the workers 1.4.

## Checks

| removed rule (`experiments/rule-removal/slots.txt`) | noticed by |
| --- | --- |
| `horizon-keeps-pending` | the 10th seed; `WriteBackStressTest`; `SlotStorePropertiesTest` |
| `history-position-timestamp`, `view-of-write-back` | the first seed |
| `dirty-shard-row`, `view-catches-up` | the second seed |
| `history-position`, `pending-relocation`, `write-back-delta`, `scan-merges-delta` | the fourth seed |
| `history-timestamp-filter` | none of 40 seeds; `SlotStorePropertiesTest` |
| `cached-block-range`, `last-block-range`, `delta-complete`, `delta-in-order` | `SlotStorePropertiesTest` |
| `undo-after-slots` | `WriteBackStressTest` |

The simulation's `SlotOracle` sees only log entries. It proves that nothing changes without a recorded write, but takes a written slot's content from the rows.
`SlotStorePropertiesTest` and the clients' history check that content.

`verify faults` with blocks of 3 slots and a delay of 5 s checked 23,594 operations under 9 faults in 2 minutes, with no violation.
