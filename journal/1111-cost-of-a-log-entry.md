# A log entry costs 1.8 ms, so write half as many

**Problem.** At full size, `production` took 6.8 index cores on a quiet machine of 32 vCPUs, where 5 are required. A profile of one node (48 s, at e9135f9c) showed where the writes' share was.

| pool | cores on three nodes | largest parts |
| --- | --- | --- |
| SOFAJRaft and the log | 1.05 | wake-ups, syncs, memtable inserts |
| workers | 1.01 | RocksDB scans 23%, wake-ups 12%, zstd frames 5%, listed siblings about 8% |
| batches | 0.54 | point reads 17%, planning 16%, merging releases 8% |
| the store's client | 0.50 | sending 28%, polling 22%, signing 12% |
| control and bulk loops | 0.40 | Raft messages and reads of rows |

**Wrong guess.** That some step of a file's life would stand out and could be redesigned. No method of the reconciler has 5% of its pool. What stands out is paid for each log entry:
the nodes appended 815 a second, with about 9 calls in each, and the threads that only move entries took about 1.5 cores (estimated from the pools above). That is 1.8 ms for each.

## Fewer entries

| option | verdict |
| --- | --- |
| One entry for all of a node's partitions | Not built. It needs one Raft group for each node, and so another replication layer. |
| Every batch waits 64 ms | No. A mkdir has a limit of 100 ms. |
| **File operations and background work wait 64 ms, other direct writes 32** | Built, as `Urgency` in `PartitionWriter`. A create has a limit of 250 ms, and its p99 was 106. |

A partition with more background work than one batch takes keeps 32 ms, so its capacity is unchanged.
A reader that needed the release of a committed background transaction used to wait for the pacing, because it joined the queued release. It now starts that batch.

**The cost.** A caller that creates or deletes files one after another on a busy node now completes one in 64 ms, where it took 32. Callers that all wait still start their batch after 3 ms, and a quiet node does not wait.
The changing directories of `production` have two such writers, and their p99 rose from about 107 to 137 ms, on different machines. Those of `partitions` need 41 ms a change in a burst, which neither 32 nor 64 ms allows.
The delays were kept, because that profile is also short of CPU, and unpaced batches would add an entry for each change.

## Smaller entries

`experiments/log-ledger` on a segment of that run, 33.4 MB in 6,199 entries. It had a burst of delete claims.

| table | MB |
| --- | --- |
| `CLAIM` | 7.7 |
| `HISTORY` | 7.6 |
| `RELEASED_OBJECT` | 5.2 |
| `PREPARED` | 4.3 |
| `RESULT_BLOCK` | 2.5 |
| `OWNED_OBJECT` | 2.3 |
| `ENTRY` | 1.9 |

| zstd level of each entry | -1 | 1 | 3 |
| --- | --- | --- | --- |
| bytes saved | **16%** | 19% | 19% |

The repeats are between rows, such as a path in a claim, a release and a history record, so no row's own encoding can remove them. Level -1 was chosen. It took 0.4% of the CPU samples in the run below.
The alternative was to log only the difference of a rewritten claim row. That needs a merge operator in every replica and in every model of the rows, for about 50 bytes a file (computed).

## Smaller changes

Their shares are from the profile. None was timed by itself.

| cost | change |
| --- | --- |
| The read of each new staging key's ownership row, 11% of the batches | `StagingRowFilter`, a Bloom filter of the few rows that exist |
| A new zstd context for each frame | One for each thread |
| Each query string was encoded twice | Once |
| Two searches of a tree for each listed key | One hash lookup |
| The check of listed siblings for hidden objects. A directory with 10 changes a second showed the same ones at every scan. | `SiblingSightings` leaves out a version that was found owned in the last 4 minutes. |
| Each small directory sent about 8 requests to every partition, to check that nothing is owned under a name. That grows with the load times the partitions. | Beyond a burst of 32, a node sends them together twice a second (`BurstGate`), and the leader answers small ones without a change of thread. |
| A row of claims fell apart into one row for each file, if some of its files were deleted during their copy. | The deletes keep one row: 2 rows in place of 20 in `SettlingTest`. |

## Results

One run each of `bench nightly --profile tuning` with 1,000 creates and deletes a second, 4 partitions and 12 s of lag, on four cores. The later build also has other changes of this release.

| per file | e9135f9c | 3cc1f8be |
| --- | --- | --- |
| log entries | 0.284 | **0.170** |
| log bytes | 895 | **759** |
| allocated kB | 243 | 220 |
| peer messages | 5.8 | 4.8 |
| dropped calls | 571 | 2,509 |

Both runs were saturated, the later one more so, because its compilers still took 1.07 cores against 0.63. So they say nothing about CPU time or latency.
A run at 5 s lag on 32 vCPUs had 660 to 690 entries a second, where 400 were expected at 90 s lag. Its scans and lease grants are 18 times as frequent, and each grant expedites a batch.
`partitions` gains no entries, because its mkdirs and renames are not delayed longer: two runs with different settings had 812 a second before and 1,051 after.
**The full `production` profile was not run with these changes when this was written,** so neither the cores nor the 800 bytes are shown.

## What stands in the way of 300 µs for a further file

By the pools above, about 530 µs grow with the files (estimated): workers 130, client loops 120, the store's client 90, batches 70, peer loops 50, applying 40 and collection 30.
Half of the store client's share is the kernel's, for one COPY and one DELETE, which cannot be batched. The rest is spread over hundreds of methods that build and parse one message for each file.
Only claims, releases and switches that stay in columns from the block to the request would remove much of it.
