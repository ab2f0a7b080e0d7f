# Calls time out when the CPU is starved (not fixed)

**Problem.** `verify pruning --full --phases faults` failed once, on 32 vCPUs with about 130 runnable threads of other tests. A call got no answer for 50 s,
while 1,000 writers began to delete from a merged directory. The same build passed on the same machine when it was quiet. No answer was wrong.

**Reproduction.** `taskset -c 0-1 listguard verify pruning --full --max-lag 3s --phases faults`, with 2 GiB heaps, failed 9 times in 9, across the builds below:
6 times during the creates, and 3 times in the first deletes, like the original. Pings time out, groups change leaders, and a node answers about 100 mutations a second.

| guess | result |
| --- | --- |
| A missed ping marks a node as down, which aborts its transactions. | Without that rule, 2 of 2 runs still failed. |
| Splits time out one after another and lock out the writers. | With a delay between attempts and a growing timeout (`experiments/ordering/split-back-off.patch`), 5 of 5 failed. One run with debug logs had a single timed-out transaction in the background. |

Untried: bounding the mutations in flight on a node by their latency, so that the rest are refused at once, and less hedging under overload.
