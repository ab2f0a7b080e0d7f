# 1201: Timestamp rounds of callers that wait for each reply

**Problem.** A lookup took 0.3 to 0.5 ms alone, and 2 ms among 64 callers, at 32,000 a second in each of three runs (1251). That is one round for each tick of 2 ms.
The `Pacer` waited for further callers for 0.1 ms per concurrent one, but all of them were already waiting. Entry 254 accepted that for log entries, which cost far more than a round.

**Change.** On a node with fewer than 100 active client connections, a round starts after 0.1 ms without an arrival. A node with more, as in `production`, is unchanged.

`CallerLatency` with lookups only: three nodes with TLS and the callers on four cores of a busy machine. Two alternating runs each.

| thousands of lookups a second | before | after |
| --- | --- | --- |
| 8 threads of one client | 7.6, 7.5 | 14.1, 13.8 |
| 16 threads | 7.9, 7.7 | **21.8, 24.5** |
| 64 threads, which fill a round | 45.7, 50.9 | 52.8, 56.2 |
| 16 clients | 10.1, 14.7 | 19.5, 19.0 |
| 64 clients | 22.3, 30.4 | 34.3, 43.0 |

**The cost** is more rounds under an open-loop load from few clients. `CallMix` with 48 clients and the first-tier compiler, one run each:

| | before | after |
| --- | --- | --- |
| 10,000 reads a second: timestamp requests per call | 0.050 | 0.099 |
| CPU per call, µs | 136 | 135 |
| p50 / p99, ms | 4.0 / 11.7 | 2.7 / 7.7 |
| 6,000 reads and writes a second, which saturated the cores: CPU per call in two steps, µs | 500, 480 | 491, 491 |
| p50 of a read, ms | 14, 14 | 17, 15 |

The CPU time shows no difference at this precision. With random arrivals, the rule allows at most about 3,700 rounds a second per node, at 10,000 callers a second.
