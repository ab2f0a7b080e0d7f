# Where the time goes after blocks and the write feed

**Question for a machine of its own.** Does the whole `production` profile, with 40 million files at 90 s lag, run without a wrong answer on the new storage, and what takes its CPU time?
Runs at 5 s lag cannot show whether the backlog is level.

**Method.** One run of `bench nightly --profile production` at 19408783, on a virtual machine with 32 AMD EPYC vCPUs and 64 GiB. Its host took about 4% as steal time in two samples during the preload.
Thread times cover 30 s, and a sampling profiler ran on one node for the next 30 s, inside the measurement. 4.5 million listings were checked, and none was wrong.
Entry 900's run was on another machine and lasted 5 minutes, so compare the counts with it, and take CPU ratios from the alternating runs below.

## Against the limit

| 5,000 creates, deletes, opens and listings a second | entry 900 | now | required | limit, as counted in entry 900 |
| --- | --- | --- | --- | --- |
| index cores | 12.5 | **11.0** | 5 | 1.3 |
| row writes per file | 13.8 | **3.6** | 3 | |
| log bytes per file | 3,745 | **1,080** | 800 | 200 |
| store requests per file | 3.9 | 3.1 | | 3 |
| commit into a merged parent, p50 / p99 ms | 3,129 / 4,194 | 72 / **259** | p99 250 | 21 |
| first listing of 10 files | 4.0 / 16 | 3.4 / 17 | p99 100 | 1.2 |
| cold listing of 100,000 files | 60 / 135 | 53 / 96 | p99 500 | |
| delete of a file | 27 / 79 | 33 / 74 | | 0.5 |
| rise of the backlog | 4.3% | **5.9%** | 3% | |
| preload of 5.1 million files, s | 242 | 350 | | |

All nodes ran on one machine, so there is no tail between machines. The slower preload was not explained; in the alternating runs the whole benchmark ended 10% sooner than before.

| by thread pool, over three nodes | running cores | queued for a core | wake-ups/s | by stack, on one node | share |
| --- | --- | --- | --- | --- | --- |
| client loops | **4.4** | 0.26 | 26,600 | Java logic | 47% |
| workers | 0.9 | 0.08 | 4,000 | RocksDB | 17% |
| the store's client | 0.8 | 0.08 | 6,000 | sleeping and waking | 11% |
| peer loops | 0.7 | 0.10 | 6,000 | sockets | 8% |
| SOFAJRaft and the log | 1.3 | 0.34 | 14,900 | collector and compiler | 7% |
| control loops and timers | 0.8 | 0.11 | 9,700 | TLS | 5% |
| batches | 0.5 | 0.02 | 950 | file writes and syncs | 4% |
| all 1,002 threads | 10.3 | 1.06 | 72,400 | zstd | 1% |

**The machine was busy with requests, not with rows.** The client loops take about 220 µs for each of 20,000 calls a second, against a limit of 29, and wake more than once per call.
Their profile is flat: no Java method has over 0.5%. The nodes allocate 1.3 GB/s. Each node also writes 100 MB/s to its disk for 5.4 MB/s of log, which we have not traced.

## Each step's own gain

Three alternating runs of each pair, on a machine that ran nothing else: `production` with `--max-lag 5s --files 600000 --imported-files 400000`, at 5,000 listings/s.
The first two pairs have 30 s of warm-up and 60 s of measurement. The last has 20 s and 25 s, which ends before much of the reconciler's work, so its counts are lower on both sides.
04db3676 is 591756b7's index with counters and an empty migration.

| change | commits | index cores before | after | rows per file, median | log bytes, median |
| --- | --- | --- | --- | --- | --- |
| write feed, leader-planned calls, batched staging deletes, packed and compressed rows | 04db3676, fc694e54 | 12.5, 11.9, 12.3 | 9.9, 10.0, 9.6 | 13.3 to 11.0 | 3,363 to 1,623 |
| slot blocks, with the shorter waits in shared directories | b7be65d5, addbd9e7 | 9.9, 9.6, 8.9 | 10.1, 8.8, 10.1 | 11.0 to 6.2 | 1,651 to 1,147 |
| everything | 04db3676, 38e01ff9 | 11.4, 10.2, 10.6 | 8.7, 8.5, 8.8 | 10.0 to 3.1 | 2,233 to 775 |

| the last pair at higher listing rates | before | after |
| --- | --- | --- |
| index cores at 20,000 | 15.1, 15.1, 14.8 | 13.6, 12.5, 13.1 |
| index cores at 30,000 | 16.1, 15.4, 15.8 | 14.6, 13.5, 13.9 |
| highest p99 of listings of up to 10,000 files at 30,000, ms | 230, 117, 152 | 82, 51, 58 |
| runs at 30,000 within every latency limit | 0 | 2; the first missed that of commits |

The host was contended in some runs: the second and third of the first pair on both sides, and the first earlier run of the other two pairs.

**Wrong guess.** That CPU time would follow the rows. Rows fell by two thirds or more and CPU time by 18%; slot blocks alone gained nothing measurable. Applying entries and compaction shrank, but they were a small part.
The study predicted that the number of requests would be what remains, at a third of today's cost. It remains, at nearly its old cost.

## Beyond that load

One short run each on the first machine, with the commands of docs/performance.md.

- `production` at three times the load ended after 26 s of its warm-up with `OVERLOADED`, so it has no figures.
- `partitions` took 18.8 index cores, 10.4 rows and 12.9 peer messages per file, and dropped 32,353 calls. Outside its burst, commits into the adopted tables had a p99 of 362 ms,
  and recursive listings of 100, 1,000 and 10,000 directories 0.18, 2.0 and 20 s. No answer was wrong. It was not profiled.

**Next, in this order.** The client loops: a shorter handler chain, fewer futures and wake-ups, and no RocksDB reads. A loop for each core costs about 20% per read at light load (entry 951), and its gain at high rates was not isolated.
Then staging ownership, which is 2 of the 3.6 rows, and the disk writes.
