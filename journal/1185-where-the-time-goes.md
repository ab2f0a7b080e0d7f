# 1185: The first full run that meets every condition

**Question for a machine of its own.** Is the backlog level now that a copy switches sooner (1110), and what does the whole `production` profile cost?

**Method.** One run of `bench nightly --profile production` at 12efc107, on a virtual machine with 32 AMD EPYC vCPUs, without a profiler. 4.5 million listings were checked, and none was wrong.

| 5,000 creates, deletes, opens and listings a second | entry 1085 | entry 1180, 50 s | now | required | limit |
| --- | --- | --- | --- | --- | --- |
| index cores | 10.8 | 6.8 | **5.15** | 5 | 1.3 |
| generator and store cores, as a measure of the machine | 7.0 | 5.0 | 4.1 | | |
| index cores for each of those | 1.54 | 1.36 | 1.25 | | |
| row writes / log bytes per file | 1.7 / 939 | 1.6 / 926 | 1.3 / 741 | 3 / 800 | 200 bytes |
| log entries per file | | 0.169 | 0.102 | | |
| allocated kB per file | 267 | 248 | 269 | | |
| first listing of 10 files, p50 / p99 ms | 5.7 / 29 | 5.7 / 29 | 4.5 / 13 | p99 100 | 1.2 |
| commit into an authoritative parent | 23 / 70 | 23 / 68 | 17 / 34 | p99 100 | |
| commit into a merged parent | 57 / 184 | 52 / 78 | 44 / 70 | p99 250 | 21 |
| rise of the backlog | 4.0% | | 0.7% | 3% | |

**Most of the fall in cores is the machine.** The three runs were on three machines, and the generator and the store, which hardly changed, fell nearly as much. Against them, the index gained 8% since entry 1180. The counts are gains of the code.

All nodes ran on one machine, so there is no tail between machines. Thread times were not taken in this run; entry 1180 has them.

**What stands in the way of 2.6 cores.** Sockets and TLS are half of a client call, and there are 30,000 calls a second on 8,000 connections, so few share a packet. The reconciler still handles claims, releases and switches one file at a time, and allocation has not fallen.

| three alternating short runs on one machine: 600,000 files, 5 s lag, 25 s at each rate | e9135f9c | 12efc107 |
| --- | --- | --- |
| index cores at 5,000 listings/s | 6.7, 6.6, 6.4 | 5.9, 6.5, 5.6 |
| p99 of a first listing of 10,000 files at that rate, ms | 28, 27, 26 | 18, 20, 19 |
| index cores at 30,000 | 12.0, 13.4, 12.4 | 12.1, 12.3, 11.9 |
| runs at 30,000 within every latency limit | 2 | 2 |

The medians differ by 11%, which agrees with the 8% above. The ranges overlap.

**Failover at that load.** docs/performance.md has the one complete run. Six earlier ones hit our limit of 140 s before their report, so they have no verdict. Their longest reads were 1,114 to 1,349 ms after a pause, 553 after a kill,
1,073 to 1,278 after a cut, and 1,890 to 2,914 with slow links, where a write took 10 to 12 s. One of them had not finished a 10 s phase after 20 s, which is unexplained.
