# How clients find added nodes

**Problem.** A client used only its configured addresses. An added node got no clients, and replacing all three founders would have
stopped every running job.

| option | assessment |
| --- | --- |
| A DNS name for all nodes | Needs a record that follows each change, outside the product. Not built. |
| Each client polls for the members. | Thousands of idle clients would send requests, and still learn late. Not built. |
| A version in each request (chosen) | Two or three bytes a request. A reply carries the addresses only if the version differs. |

Each node reports its client address in its pings, and the topology records it. A list built from pings alone would differ between nodes
while one is down. A new node is inserted at a random position of each client's order, so only its share of the clients moves.
Configured addresses that were never advertised stay at the end of the order, so a client behind a tunnel still works.

**Result.** `verify membership` on a shared 8-core machine at load averages of 25 to 70, with small groups:

| run | checked operations | failed calls | longest call |
| --- | --- | --- | --- |
| 18 partitions, 8 workers | 160,134 | see below | 9.0 s |
| the same, after the fix | 65,639 | 0 | 2.6 s |
| 4 partitions, 2 workers | 17,466 | 0 | 2.3 s |

The first run found a replica that never caught up (036-stalled-replication.md). While it waited, at a load average of 70 and four minutes
after the last change, one batch of 3,000 renames was refused as `OVERLOADED` after 7 s. It probably kept conflicting with the reconciler's
switches of the same entries; that was not traced. The smallest run takes two minutes, so `mvn verify` leaves it out. Moves of large
groups have not been measured.
