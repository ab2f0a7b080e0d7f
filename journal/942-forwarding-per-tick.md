# One packet per peer and tick, and one audit sync

**Problem.** A forwarded operation woke an event loop on both nodes, twice, and took two socket writes. A delete also crossed two audit threads, and nearly each had its own sync.

**Decision.** While a node is busy, by the rule of [254](254-pacing-rule.md), it collects its operations for at most 8 ms and writes them to each peer from one loop, so they share a packet.
The audit log has one thread, which writes and syncs the pending lines together under the same rule. Renames are not delayed, and neither is anything on a quiet node.

| option | why it lost (by reasoning; none was built) |
| --- | --- |
| One message per peer, with one reply | The reply waits for its slowest partition, so a split or a full queue delays other directories. A frame per operation shares the packet without that. |
| Send at the batches' own tick, 32 ms | An operation would just miss the leader's tick, or each peer's message would start a batch of its own. |
| A fixed 2 ms | About 2.5 operations would share a packet at the reference load, and the timer's two wake-ups cost as much as they save. |

The peers' operations now reach a leader in bursts, between which its pacer would find it idle and start small batches. So the operations that a node forwards restart its own idle timeout too.

## Measurement

`experiments/operation-load/OperationLoad.java`, 1,800 empty files created and deleted a second, three clusters of one build in alternating windows of 10 s, without TLS. Each cell is the range over the last four of six rounds.

| per file | all switched off | [940](940-leaders-plan-single-file-operations.md) and the audit log | and paced forwarding |
| --- | --- | --- | --- |
| client and peer loops, µs | 509 to 591 | 379 to 453 | 369 to 464 |
| batch threads, µs | 76 to 81 | 101 to 109 | 93 to 101 |
| audit threads, µs | 88 to 104 | 95 to 106 | 95 to 105 |
| all threads but the compiler's, µs | 1,232 to 1,350 | 1,136 to 1,307 | 1,070 to 1,260 |
| wake-ups | 10.4 to 13.6 | 11.8 to 16.3 | 11.5 to 12.7 |
| write calls | 3.9 to 4.8 | 3.5 to 4.9 | 3.5 to 3.9 |
| median create, ms | 41 to 63 | 26 to 39 | 31 to 41 |

**These figures are weak.** Nine nodes and the generator saturated four cores of a busy machine, so freed time went into more and smaller batches, and the absolute times are several times those of an idle machine.
Saturation also made pings slow, which switches on the older batching for congested networks in every column.

- Paced forwarding had fewer wake-ups in five rounds of six, and adds about 5 ms to the median. A run on idle cores should decide whether it stays.
- **The audit log shows no gain here.** Three quarters of its time is the sync, and starvation had already grouped the old log's syncs. While deletes keep arriving, the new one syncs 125 times a second per node, which should matter on idle cores. That is not measured.
- In a single run at 600 files a second, paced forwarding had more log entries per file (1.25 against 0.83) and a third of the latency. The machine's speed changed between those runs, so the cause is not known.
