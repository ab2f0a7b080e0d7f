# The collapse under CPU starvation

**Problem.** `taskset -c 0-1 listguard verify pruning --full --max-lag 3s --phases faults`, with 2 GiB heaps, failed 9 times in 9: one of 1,000 writers
got no answer for 50 s. It had also failed once on 32 heavily shared vCPUs. No answer was wrong. Of two more runs, with logs and counters, one failed.

## Cause

Every process was starved alike: a thread waited about 13 times as long as it ran, and collections took up to 743 ms. Four loops turned that into a collapse.

1. **Pings queued behind peer requests,** on the same event loop, and timed out after 750 ms. In the failed run, 25 of 80 timeouts were a node's pings to itself. There were 174 needless elections.
2. **Every call polled for its leader** every 30 ms for 3 s. Timers, workers and collections then used the CPU, and more pings timed out.
   In 50 s, 260 deletes succeeded and 13,878 attempts were refused.
3. **Nothing bounded the requests in flight.** Latency passed the hedge delay, the heartbeat timeout and the lock timeout. Clients reconnected and sent copies, which conflicted with each other.
4. **A read of one locked name asked the sequencer about every lock holder in the shard.** That was 22% of the sequencer's peer loop in a profile.

## Changes

| loop | change |
| --- | --- |
| 1 | A thread of their own answers pings. Ping and heartbeat timeouts follow the longest recent delay (`AdaptiveTimeout`). Calls between nodes fail with the ping, and their own heartbeat timeout is four times as long. |
| 2 | The calls that wait for a group share one poll (`RetryQueue`). |
| 3 | A node runs as many requests as it completed in the last second, and queues the rest (`RequestLimiter`). It refuses a hedge after 200 ms in the queue, and the client doubles its wait. |
| 4 | A read asks only about the holders of its names, and the exclusive holder. |

Each column is one run that passed, with 95,001 mutations. The scenario pauses a node, which accounts for 2 ping timeouts and 12 to 14 elections.

| | before | 1 to 3 | 1 to 4 | with entry 038 |
| --- | --- | --- | --- | --- |
| ping timeouts | 32 | 2 | 2 | 2 |
| elections after the start | 72 | 12 | 14 | 12 |
| mutation attempts lost to a heartbeat timeout | 13,085 | 227 | 108 | 142 |
| mutation attempts that ran to success, less 95,001 | 18,685 | 3,210 | 3,382 | 3,346 |
| transactions that timed out | 732 | 0 | 0 | 417 |
| calls that ended as `OVERLOADED` | 0 | 269 | 0 | 9 |
| slowest mutation | 26 s | 46 s | 21 s | 36 s |
| time until the pause | 336 s | 424 s | 378 s | 431 s |

With one more run of the last build, without counters, the scenario passed 4 times in 4.
Changes 1 to 3 were not measured apart, and a build shared the cores during the second run. Its 269 refusals came from clients that
stayed on the slowest node. They now move on after a slow refusal.

**Cost.** When the old build did not collapse, it finished sooner. Reads have their own queues now, so they take CPU that the writers had:
deletes in the merged directory fell from about 300 to 90–210 a second. A node that pauses within 20 s of slow pings is detected after up to 3 s.

## Wrong guesses and other options

| option | result |
| --- | --- |
| A missed ping aborts the node's transactions. | Without that rule, 2 of 2 runs still failed. |
| Splits time out one after another and lock out the writers. | With a delay and a growing timeout (`experiments/ordering/split-back-off.patch`), 5 of 5 failed. |
| Refuse excess requests at once. | Not built. A queued request costs no CPU, but 1,000 clients would each retry once a second. |
| Limit by latency alone. | Not built. A slow store would block requests that do not need it. |

## Not solved

In the last column's run, deletes fell to 58 a second around the merged directory's split, and the timeouts and refusals were all there. Locks still have a fixed timeout.
A point read also scans its shard's history since its timestamp, so it costs more as latency grows: 20% of one peer loop in the profile.
