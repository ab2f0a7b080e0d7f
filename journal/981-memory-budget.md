# Concurrent appends exhausted the heap

**Problem.** Twelve or twenty concurrent batches of 100,000 renames ended two of three nodes with `OutOfMemoryError` at the default heap of 2 GiB. A class histogram showed 365 MB for one batch.
Admission (437) counted only the decoded request, and planned every batch at once.

**Decision.** `MemoryBudget` has a reserve for small requests and a pool for large ones. The estimate comes from the encoded request: 250 bytes for each object, 50 for each path name and
5 for each byte, fitted to that histogram. A large request waits undecoded, at a tenth of its size. Merged listings and index scans charge what they read, and are refused if it does not fit.

The queue can outlast any timeout, so the refusal says `memory_full`, and the client starts the batch again with a new deadline and request id. It does so only if no attempt may have been applied.

| option | why it lost |
| --- | --- |
| A fixed number of batches | Batches range from 2 to 250,000 operations. |
| Waiting in the namespace service | The decoded request is about a third of the size. |
| One deadline for the wait and the work | The attempt that is admitted last has no time left, and ends with an unknown outcome. |
| Charging unsent replies | Their blocks are native memory that readers share, so 2,000 readers of one listing would count 2,000 times. Each connection has its own limit. |

**Runs.** Three nodes, two stores and the clients shared **three cores** of a machine with a load average of 55 to 110. One run each, and not of the same commit, so only the outcomes count.

| heap | batches | version | nodes that exited | acknowledged | applied | time |
| --- | --- | --- | --- | --- | --- | --- |
| 512 MiB | 20 × 25,000 | waits a third of the timeout | 0 | 12 | 19 | 107 s |
| 2 GiB | 12 × 100,000 | waits a sixth | 0 | 11 | 12 | 218 s |
| 2 GiB | 20 × 100,000 | also 128 MiB for each core | 0 | 19 | 19 | 417 s |

No batch was partly applied. The runs at 2 GiB had no full collection, and at most 1,777 MB were in use after a pause. The batches that failed had timed out.

**Wrong guess.** That memory was the only thing to ration. Six admitted batches on three cores each took about their whole timeout, hence the limit for each core.

**Fifty jobs** of 100,000 files, in one run on 32 cores at the default heap, all committed: the median after 29 s and the last after 73 s. Other listings had a p99 of 218 ms, and creates of 465 ms.

**Not done.** The cause of the timeout on three cores is unknown. One candidate is that a batch keeps its first deadline once an attempt has an unknown outcome, as after a missed heartbeat.
A plan is no smaller than before: each path has its own copies of its ancestors' names (about 50 MB of the 365, computed), and the transaction holds builders and messages at once.

## Probes or a listing

A batch sent a LIST and a HEAD for each of up to 64 names in a merged directory, and listed the whole directory for more. It now uses the reconciler's skipping listing (`SparseListing`),
in up to 64 concurrent ranges. A mutation of up to 64 renames keeps its HEADs, which find an object that is not listed yet.

| append | store requests before | after |
| --- | --- | --- |
| 65 files into 100,000 objects | 112 | 1, as the new names were adjacent; 0.6 s |
| 50 files into each of 190 directories | 19,381 | 748; 11 s, as before |

The earlier figures are from another machine state, with four cores. What takes the 11 s was not measured.
