# Compaction

**Problem.** Compaction took 2.2 of an index node's 5.6 cores in one sample of a preload, and 40% of its CPU in a large import. Each Raft snapshot
flushes a file of a few MB that spans every table, so a few of them rewrite the whole base level.

| letter | change |
| --- | --- |
| `s` | base level of 16 MiB and files of 4 MiB, instead of 64 and 16 |
| `p` | one table per file |
| `z` | zstd level 1 instead of 3 |
| `o`, `c` | compact first the file with the oldest updates, or the largest one counting its deletes |
| `d` | no compaction for delete markers |
| `l` | 8 files in level 0 instead of 4 |
| `f`, `t`, `B` | files of 4 MiB; files of 2 MiB; base level of 192 MiB |
| `m`, `n`, `u` | level multiplier 4; static level sizes; universal compaction |

**Adopted: `spzo`.**

## First attempt, on a cluster

One run each of `bench nightly --profile one-machine --max-lag 8s --files 3000000` gave these seconds of compaction CPU on one node:
default 107, `d` 106, `s` 93, `sp` 81, `spd` 74, `splz` 52. Reads were not measured. The replay does not confirm the last figure: there,
`spz` and `splz` write the same bytes, and `z` saves 5 to 8%.

## Replay

`experiments/compaction/run.sh LIB 280000 400 - spzo` applies one partition's share of 11,500 creates and deletes a second, in virtual time, and
samples reads. The rows are synthetic, shaped after a trace of `bench nightly`. It waits for each compaction, so it shows no write stalls.
The 8 cores had a load average of 20 to 130, which inflates CPU times; they varied by 8% between runs, and the bytes repeated exactly.
Each row is one run of 400 s after 220 s of warm-up, and a range is two or three. A queue scan reads the first 1,000 tasks.

| entries in the cluster | variant | compaction µs per file | bytes | present key, µs | absent key, µs | scan of 1,280, ms | queue scan, ms | peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 million | before | 174–187 | 3,729 | 26–28 | 3.1–3.3 | 1.4 | 2.2 | 58 |
| | `z` | 173 | 3,674 | 26 | 3.1 | 1.2 | 2.1 | 57 |
| | `sz` | 104 | 2,951 | 23 | 3.5 | 1.2 | 3.7 | 67 |
| | `sp` | 82 | 2,241 | 25 | 2.1 | 1.3 | 7.1 | 81 |
| | `spz` | 78–79 | 2,232 | 22–26 | 2.0–2.2 | 1.2–1.4 | 6.5–7.3 | 79 |
| | `spzt` | 72 | 1,999 | 24 | 2.2 | 1.2 | 6.9 | 81 |
| | `spzn` | 75 | 2,289 | 25 | 2.2 | 1.3 | 6.2 | 77 |
| | `spzd` | 58 | 1,804 | 23 | 2.4 | 1.3 | 6.9 | 85 |
| | `lzd` | 50 | 1,060 | 22 | 4.4 | 1.3 | 7.1 | 77 |
| | **`spzo`** | 87 | 2,636 | 24 | 2.0 | 1.2 | 6.3 | 69 |
| 40 million | before | 397 | 8,281 | 31 | 3.1 | 1.3 | 2.3 | 195 |
| | `ulz` | 598 | 13,449 | 31 | 3.0 | 1.3 | 2.2 | 169 |
| | `Bfplz` | 613 | 13,451 | 33 | 2.0 | 1.3 | 2.2 | 171 |
| | `spz` | 111 | 2,793 | 31 | 2.2 | 1.4 | 6.8 | 196 |
| | **`spzo`** | 128 | 3,116 | 30 | 2.1 | 1.3 | 6.7 | 180 |
| 100 million | before | 345 | 6,326 | 35 | 4.0 | 1.4 | 3.1 | 398 |
| | `spz` | 161 | 3,970 | 34 | 2.3 | 1.4 | 6.9 | 401 |
| | **`spzo`** | 243 | 5,036 | 34 | 2.3 | 1.5 | 7.8 | 394 |

After loading 40 or 100 million entries, each takes 58 to 61 bytes in every variant. The cost of `spzo` is the queue scan, which steps over more delete markers.

**Wrong guess.** A higher level-0 trigger was expected to help most. `lz`, `fplz`, `fplzm`, `fplzn`, `Bfplz` and `ulz` all wrote 3,674 or 3,675 bytes at 5 million
entries, because the trigger for delete markers fires first. Removing that trigger is cheaper still, but it is what makes an emptied directory fast to list (entry 033).

**A failed first version.** `spz` was committed on the strength of the short runs. Over a whole hour its partition grew from 79 to 189 MB. With one table per file,
a few delete markers make a file of a few kB above MB of dead rows. RocksDB picks the file with the least overlap for its size, so it never picks that one.

| long runs | variant | compaction µs per file | peak MB |
| --- | --- | --- | --- |
| 5 million entries, 30 minutes | `spz`, `spzc`, `sz`, `spzo` | 75, 83, 97, 82 | 117, 115, 71, 69 |
| 5 million, one hour | `spz`, `spzo` | 78, 82 | 189, 69 |
| 40 million, one hour | `spzo` | 117 | 182 |

## An import

Each column is one run of `bench large-index`. The first two ran in sequence, at a varying load average near 45, and suggested a slower restart.
The last two ran at the same time, at about 90 and with 768 MiB heaps, and do not show it.

| | 6 million entries, before | `spz` | 3 million, before | `spzo` |
| --- | --- | --- | --- | --- |
| index CPU per entry, µs | 166 | 154 | 214 | 202 |
| disk per entry, unexpired history included, B | 69 | 63 | 79 | 84 |
| serving after `kill -9`; rebuild, s | 3.1; 12 | 5.8; 14 | 11.8; 25 | 12.1; 18 |
| cold lookup, p50 and p99, ms | 5.3, 41 | 7.5, 46 | 12, 115 | 15, 83 |
| cold listing of 1,000 and 100,000, ms | 26, 216 | 35, 295 | 57, 470 | 52, 525 |

**Open.** The median cold lookup and the large cold listing were slower in both pairs, which needs a quiet machine to confirm. A flush writes 725 bytes per file, and compaction still 3.5 to 7 times that.
A column family for history and logged results could drop their files unread, but changes the disk format.
