# 234: Waiting for a path

**Problem.** A downstream job could only poll. To return within 100 ms, 2,000 pollers would send over 20,000 lookups a second, each a LIST under a merged parent.

Only the last option was built. The others' costs are computed.

| option | verdict |
| --- | --- |
| A node polls every 40 ms for all its waiters of a path | Cheap for one path. 2,000 different paths take 50,000 lookups a second. |
| The partition's leader watches the first missing name | Exact, but each watch must follow splits, leader changes and renamed ancestors, and the write path gets more work. |
| The client watches on every node | No peer message, but a connection and its heartbeats for each waiter and node. |
| The waiter's node asks every node to watch the mutations that it answers | Chosen. Without waiters, a mutation pays for one test of an empty map. |

A node's answer is only a hint, and each waiter then makes its own lookup. A shared lookup could precede a waiter's call, and report a path that was already deleted.

A round lasts 5 s and starts with a lookup on each node. That one mechanism covers direct writes, restarted nodes and lost messages. 2,000 different paths on three nodes
therefore cost 1,200 lookups a second, and one path at most 2.

## Measurement

One run of `RUNS=wait benchmarks/hadoop-client` on 32 vCPUs, with 2,000 clients and 21 commits. The last waiter returned a median of 57 ms after the commit's start,
and 215 ms on the new cluster's first commit. The index took 0.54 cores with the waiters and 0.68 just after them, so their cost is below the noise.
