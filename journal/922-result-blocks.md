# The results of a batch share a row

**Problem.** Each create and each delete wrote a `REQUEST` row on every replica, and read it first: 1.5 of the 13.8 rows of a file's life. With slots in blocks (entry 920) no table but the staging owners wrote more.

| option | verdict |
| --- | --- |
| The request id in the history record, searched if the slot's version or the shard's last clear is above the id's timestamp | Not built. It saves the row altogether. But an id may be a minute old, so a quick delete of a new file, or any create after a prune, would scan up to a minute of a hot shard's history. Retries on the general path, refusals and splits would each need a second lookup. |
| **One row for each batch, and a hash index in the leader's memory** | Built. The log's conditions and reads are unchanged, so it also covers refusals, renames and transactions. |
| The same without an index | Not built. Every new id would scan its bucket. |

## Results

`experiments/reconciler-cost/run.sh` with `JOBS=10:100,120:20,1000:3 MIN_SINGLE_DELETE_SIZE=1000`, one deterministic run each, per file. Before is 36dec479.

| | before | after |
| --- | --- | --- |
| rows of results | 1.53 | 0.08 |
| their log bytes | 53 | 52 |

Its calls arrive 200 at a time. The production profile had 0.2 log entries per file, so expect about that many rows. A batch with one result logs 18 bytes more than before. The CPU time was not measured.

## Costs

- The index takes 11 to 21 bytes for each result above the horizon: at most 32 MB over all leaders at 7,500 calls a second (computed).
- A new leader scans a bucket of 17 s at its first request, on the batch thread. That is 7,000 results per partition at that rate, and grows with it. The time was not measured.

Removing any of the three rules `result-*` fails `ResultBlocksTest`.
