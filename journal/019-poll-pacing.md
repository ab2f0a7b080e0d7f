# Fewer wake-ups of the event loops (rejected)

**Problem.** At 10,000 listings/s the client loops of a node take 1.6 cores for 14,000 requests a second. That is 113 µs each, against a limit of 40 (entry 010).
With 8,000 connections, nearly every request wakes a thread.

**Tried.** `experiments/rpc/poll-pacing.patch` lets a busy loop with many sockets sleep between polls, in the index, the clients and the simulator.
Each row is one run of 25 s on 32 vCPUs, with 400,000 files at 2 s lag.

| variant | index / client / store cores | p50 / p99 of small first listings, ms |
| --- | --- | --- |
| default, two runs | 14.7–15.0 / 5.1 / 3.1–3.3 | 4.6–5.1 / 47–53 |
| a poll every 1 ms | 14.9 / 5.5 / 3.5 | 8.4 / 55 |
| a timestamp round every 4 ms, not 2 | 14.5 / 5.6 / 3.1 | 7.3 / 60 |
| that, and a poll every 2 ms, two runs | 14.5–14.7 / 4.9–5.1 / 3.1 | 11 / 42–59 |
| `node.threads=6`, so 3 client loops | 15.6 / 5.7 / 3.5 | 7.3 / 63 |

**Wrong guess.** None saves more than the noise, and each raises the median. Waiting and waking are only 7% of a client loop's profile. Socket calls are 20%,
Netty 14%, row reads 8%, and no class of ours has over 4%.

**The machine.** With 45 runnable threads, a third of its vCPUs were idle. So a total near 23 cores says that it is saturated, and hides small gains.
