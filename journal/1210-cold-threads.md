# 1210: A wake-up costs more than the work that follows it

**Problem.** `production` takes 5.15 index cores on the fastest machine and 6 to 6.8 on others, where 5 are required. We expected the cost in claims, releases and switches, which are handled one file at a time (entry 1185).

## The profile is flat

One node at full size (e9135f9c), with each sample charged to its innermost library.

| | share | | share |
| --- | --- | --- | --- |
| ListGuard's own code | 25% | Protocol Buffers | 8% |
| sockets | 13% | TLS | 4% |
| context switches and wake-ups | 13% | collector | 4% |
| RocksDB: scans, writes, point reads | 4%, 4%, 3% | futures | 3% |
| Netty | 10% | syncs | 3% |

No method of the reconciler has 0.3% of the samples. In `experiments/reconciler-cost`, whose one thread never sleeps, none has 2% either.
So claims in columns would remove a part of the 12% that the workers, batches and store loops spend in our own code, for a new row format and a rewrite of the safety rules. They were not built.

## The store's client

`experiments/store-load/ClientCost.java` sends 2,450 copies and deletes a second from one loop, to a store with 20 ms of latency. The three clients ran at the same time on four busy cores, and these are the last three of ten rounds.

| | µs per request | allocated bytes |
| --- | --- | --- |
| as it was, polling every 2 ms | 68, 59, 60 | 10,810 |
| requests encoded straight to bytes, cached parts of the signature ([patch](../experiments/store-load/encoded-requests.patch), on c121ea72) | 64, 60, 59 | 11,430 |
| the same, polling every 8 ms | 43, 39, 39 | 11,470 |

**Wrong guess.** Signing and encoding have 18% of that thread's samples, and shortening them gained nothing. A quarter of the wake-ups gained 35%, which is 137 µs for each one saved.
The kernel's part of a wake-up is about 27 µs, so the rest is probably the caches that the thread finds cold.

| option | verdict |
| --- | --- |
| All store loops poll more slowly. | No. Each LIST of a merged listing, and each HEAD of a mutation, would wait too. |
| **Copies and deletes get loops of their own**, which poll every 10 ms from 1,000 requests a second. | Built. The other loops are then rarely paced at all. Both share the limit of 2,048 connections. |

The cost is about 10 ms for a fallback copy or an early delete on a node that is busy copying.

## Smaller changes

| change | own gain |
| --- | --- |
| A memtable insert starts at the last one of its table. | 111 to 96 µs for an entry of 16 rows, applied to 36 stores in turn (one run). A hint for each directory gained no more, and takes memory for each. Transparent huge pages for `malloc` gained 10%, and were not kept, because the resident size was not checked. |
| The audit log keeps its file open, and syncs only that. | The opens and an exception for each sync were 0.5% of the profile. |
| With many callers, the audit log syncs 12 ms after its first delete, and not after each pause of 3 ms. | Its thread takes 0.06 cores, against 0.13 to 0.26 in earlier runs on other machines. The switch of entry 1211 showed no gain for this change alone, so that is probably the open file. |

SOFAJRaft's three threads for each group wake about 13 times for a log entry. One shared thread for each stage might save 5% (estimated), but needs private fields of two libraries, and a blocked group would stall the others. It was not built.
