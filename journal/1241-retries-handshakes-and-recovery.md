# Retries on a paused node, second handshakes, and the end of an overload

Unless stated otherwise, all processes shared four cores of a busy machine, and each figure is of one run.

## A pause cost writes two timeouts

A trace of each call over 0.8 s showed one pattern. A healthy node lost the paused leader after 0.45 s and answered "outcome unknown". The client's next node was the paused one in half of the cases, and it noticed that only 0.5 to 0.7 s later.
It now repeats the mutation once on the node that answered. If that node is the one that is cut off, it says so, and the call leaves at once.

At N = 0.06 with 800 clients and C1 only, the longest create went from 1,573 to 918 ms, and the longest read was 700 and 672 ms.

| ms, N = 0.3 on one 8-core machine, with that change | no fault | pause | cut | packet loss | stutter |
| --- | --- | --- | --- | --- | --- |
| longest read | 194 | **1,188** | 643 | 913 | 406 |
| longest create | 449 | **1,319** | 803 | 2,015 | 614 |
| p99 of reads / creates after 3 s | 108 / 259 | 30 / 180 | 14 / 128 | 50 / 171 | 23 / 139 |

The pause came first, and the phase without a fault was the slowest, so the nodes were probably still compiling. Both failure detectors lengthen their timeouts after slow replies, which may explain the pause; that was not checked.

On four cores at N = 0.06, against 83 / 319 ms without a fault, those p99s were 41 / 189 with slow syncs and **561 / 1,024** with slow links. There the demotion came after about 2 s, the last transfer 0.6 s later, and the backlog took until 4 s.

**Wrong guess:** that a write took 10 s with slow links. A call times out after 9 s, and none failed. That figure includes the workload's wait for a job's readers before its delete.

## A burst of new clients doubled its own handshakes

A call was hedged after 1 s by the clock, also while it waited for its connection. The client's event loops were the bottleneck, so each client began a second handshake. The channel already ends such a wait by a timeout in ticks, which excludes the client's own stalls. So the hedge is gone.

| `bench isolation --tls --new-clients` | failed calls before | after |
| --- | --- | --- |
| 2,500 in 10 s | 0 | |
| 3,000 in 2 s, alternating | 2,970; 2,999 (with a profiler) | 533; 0 |
| 6,000 in 4 s, which is beyond four cores | 5,013; 5,304 | 5,921 |

The runs of 3,000 still ended with two connections for each client, and calls took up to 11 s. The JIT compiler took about half of the CPU time.

Before that change, 15,000 clients connected in 7.5 s on one 8-core machine, with one connection each and in at most 311 ms. Others' p99 went from 5.3 to 18 ms for listings, and from 6.6 to **29** ms for creates. The limit of 20,000 descriptors in the one generator excludes 20,000 clients.

## Overload

Each lane decided alone whether to shed. Those that did left their share to the others, whose queues stayed 6 s long. The lanes that wait for one limiter now also shed together. Retries of shed calls are refused while the threads are busy.
Neither has a figure of its own, and on four cores the recovery stayed at 7 s with the first.

One `bench overload --full` on 8 cores, with at least the first change: the goodput was 127% of a capacity that had been measured too early, and at least 2,198 calls succeeded in every 2 s against at most 3,139. Two calls failed after the overload, and the recovery took **4.8 s**.

**Not solved.** In that run the shedding stopped and started with a period of about 14 s, and the overload ended with queues of several seconds. We do not know why it stops.

## 6,000 writers in a cold JVM

The benchmark's `writers` phase warms its JVM first, so `cold-writers` is new. On four cores it fails: 8,090 of 30,000 creates at 8098f4f6, and from 1,963 to 15,354 in four later runs. With 2,000 writers, 2,000 and 3,972 of 10,000 failed.

- Thread dumps showed 2,145 writers blocked on monitors in two places, apparently while classes loaded, while the client used one core and the nodes were nearly idle.
- The first resolves, which ask a cold store, took 1.2 to 2.5 s. The threads counted as saturated, so only about 64 to 170 ran at once, and the queue reached 5.6 s.
- After that, all four cores were busy, at under 750 creates a second.

It has not been run on a machine of its own.
