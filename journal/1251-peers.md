# HDFS and JuiceFS against 0.2.0

**Question.** The last comparison ([1252](1252-figures-before-0.2.0.md#peers)) was of 0.1.0. Since then the work has gone into CPU time per file under an open-loop load, mostly by batching.
The targets against the better peer are 10 times for a listing of 10,000 files, 3 times for every other concurrent operation, and 1 for a single caller.

## Method

`benchmarks/compare DIRECTORY --seconds=1` at 8098f4f6, on one machine of 32 AMD EPYC vCPUs that ran nothing else. HDFS and JuiceFS, then ListGuard, three times. Every result was checked.
One second a step, instead of 1.5, made the six runs fit into 17 minutes. **The host was contended:** the vCPUs waited for it for 41, 18 and 7% of their running time in the peers' runs,
and for 37, 25 and 10% in ListGuard's. HDFS's rates differ by up to 2.9 times between its runs, so only a larger gap means something. 0.1.0 was not run on this machine.

| calls a second at the best caller count, runs 1 / 2 / 3 | ListGuard | the better peer | ratio | met | 0.1.0, and its ratio |
| --- | --- | --- | --- | --- | --- |
| list 10,000 files | 5,410 / 5,686 / 7,955 | 86 / 179 / 229 | 63 / 32 / 35 | yes | 2,320; 8.0–9.9 |
| list 100 files | 105k / 110k / 259k | 23.5k / 19.0k / 21.5k | 4.5 / 5.8 / 12 | yes | 184k; 6.7–7.5 |
| `getFileStatus` | 118k / 163k / 308k | 137k / 114k / 149k | 0.86 / 1.4 / 2.1 | no | 293k; 1.8–2.0 |
| create in one directory | 9.1k / 13.9k / 29.6k | 1.7k / 3.2k / 4.0k | 5.4 / 4.3 / 7.3 | yes | 55.7k; 9.6–11 |
| create in 256 directories | 22.7k / 34.6k / 23.7k | 11.0k / 6.2k / 7.6k | 2.1 / 5.6 / 3.1 | in two runs | 52.0k; 3.6–4.7 |
| rename a file | 4.3k / 5.6k / 6.3k | 6.5k / 12.7k / 11.6k | 0.67 / 0.44 / 0.55 | no | 37.2k; 2.5–3.3 |
| delete a file | 15.9k / 31.0k / 29.9k | 6.6k / 15.3k / 14.2k | 2.4 / 2.0 / 2.1 | no | 60.5k; 3.4–3.8 |
| make a directory | 21.8k / 54.0k / 35.4k | 7.1k / 15.4k / 14.9k | 3.1 / 3.5 / 2.4 | in two runs | 61.6k; 3.6–4.0 |
| rename a directory | 3.5k / 6.3k / 7.2k | 5.9k / 11.5k / 11.7k | 0.60 / 0.55 / 0.62 | no | 36.0k; 2.1–3.0 |

| one caller | ListGuard | the better peer | ratio | met | 0.1.0, and its ratio |
| --- | --- | --- | --- | --- | --- |
| list 10,000 files | 233 / 234 / 312 | 8.2 / 10 / 12 | 28 / 23 / 26 | yes | 106; 7.1–8.7 |
| list 100 files | 2,153 / 2,112 / 3,232 | 824 / 796 / 985 | 2.6 / 2.7 / 3.3 | yes | 2,127; 1.8–2.6 |
| `getFileStatus` | 2,171 / 2,275 / 3,245 | 3,702 / 3,545 / 3,293 | 0.59 / 0.64 / 0.99 | no | 2,440; 0.60–0.76 |
| create in one directory | 139 / 257 / 621 | 519 / 374 / 634 | 0.27 / 0.69 / 0.98 | no | 548; 0.72–0.84 |
| rename a file | 109 / 140 / 211 | 476 / 783 / 769 | 0.23 / 0.18 / 0.27 | no | 533; 0.54–0.69 |
| delete a file | 223 / 320 / 369 | 475 / 746 / 856 | 0.47 / 0.43 / 0.43 | no | 561; 0.64–0.69 |
| make a directory | 404 / 443 / 315 | 579 / 876 / 646 | 0.70 / 0.51 / 0.49 | no | 638; 0.63–0.87 |
| rename a directory | 55 / 148 / 88 | 381 / 741 / 789 | 0.14 / 0.20 / 0.11 | no | 453; 0.37–0.58 |
| rename a directory of 10,000 files | 19 / 45 / 29 | 415 / 417 / 442 | 0.05 / 0.11 / 0.07 | no | 359; 0.69–0.76 |
| delete a directory of 10,000 files, one call | 59 / 161 / 77 | 119 / 122 / 166 | 0.50 / 1.3 / 0.46 | in one run | 371; 1.9–3.7 |

The ratio of large listings has tripled. **Most ratios of mutations have fallen, and those of renames to a quarter or a fifth,** which the noise does not explain.

## Why each miss

**Concurrent lookups, creates, deletes and mkdirs are bound by latency, which batching adds on purpose.** Their rates still rose by 1.2 to 2.8 times from 256 to 1,024 callers, the most that the benchmark has.
A closed loop turns each delay into a lower rate. The mean latency follows from the rates of run 3:

| ms | 1 caller | 16 | 64 | 256 | 1,024 |
| --- | --- | --- | --- | --- | --- |
| `getFileStatus` | 0.31 | 0.79 | 2.0 | 1.6 | 3.3 |
| create in one directory | 1.6 | 4.3 | 13 | 17 | 35 |
| delete a file | 2.7 | 5.8 | 14 | 23 | 34 |
| rename a file | 4.7 | 13 | 29 | 57 | 162 |
| rename a directory | 11 | 27 | 49 | 78 | 141 |

At 64 callers, lookups ran at 32,251, 31,764 and 31,644 a second, however contended the host was. That is one timestamp round every 2 ms, the [pacer's](254-pacing-rule.md) longest delay.
The pacer waits until callers stop arriving, which suits an open loop. In a closed loop, all callers are already waiting. The nightly load has thousands of callers and a limit of 100 ms, so the trade was kept.

**A single lookup** needs a timestamp that a quorum confirms. The peers answer from one process.

**A single mutation** needs that round, and then a synced append on a quorum. JuiceFS syncs one file on one server. A delete or rename then waits for a second sync, of the audit log, which 0.1.0 did not sync.

**A rename does more work than any other call.** One Java caller on an idle cluster, 300 calls each, twice, with the nodes' metrics. All processes shared two cores, so only the ratios of the times count.

| per call | log entries per replica | row writes per replica | log bytes per replica | reads at other nodes | median, against a mkdir |
| --- | --- | --- | --- | --- | --- |
| mkdir | 1.0 | 6 | 300 | 0 | 1 |
| file rename | 1.3 | 11–12 | 1,200 | 0–1 | 1.1–1.4 |
| directory rename | 2.3 | 19–21 | 1,400 | 2–3 | 2.3–3.3 |
| the same directory, renamed again at once | 4.7 | 28 | 2,100 | 3–5 | 3.2–5.1 |

A directory rename prepared in about three partitions on other nodes, and writes its parent link, its tasks and the rows against which the gateway checks a page.
The benchmark's large directory is renamed back and forth, which is the last row. Its size is not the cause, since this one had 300 files.

Not established: which change cost how much, and why a file rename takes 162 ms at 1,024 callers. The benchmark moves every file between the same two directories, and two-phase commits now wait for each other in groups.
A bisection with `--phases=file,directory` is the next step.
