# 151: Deleting each page while paging

**Problem.** A scan undoes all of its shard's writes since the snapshot. A client that deletes each page of a recursive listing therefore causes
about n²/16,384 history reads for n files in one directory (journal/056).

`experiments/ordering/PagedDeleteCost.java` runs the real reader and writer on one RocksDB shard, and multiplies the scans' CPU time by 18 shards.
Each figure is from one run, at a load average of up to 65. A node that keeps the traversal between pages scans 8,192 entries at a time.
If every page of 1,000 had to start a new traversal, it would scan 1,500.

| files | entries per scan | no deletes, CPU s | each page deleted, CPU s | per deleted file |
| --- | --- | --- | --- | --- |
| 100,000 | 8,192 | 0.2 | 0.6 | 6 µs |
| 100,000 | 1,500 | 0.2 | 2.0 | 20 µs |
| 1,000,000 | 8,192 | 2.8 | 26 | 26 µs |
| 1,000,000 | 1,500 | 1.3 | 119 | 119 µs |

**Decision: unchanged.** At a million files the usual case adds about 1% to the 2.5 ms per key that journal/056 measured for DeleteObjects, and the shards work in parallel.
By extrapolation it reaches 10% at ten million files in one directory. A recursive delete needs no listing at all.

| option, none built | obstacle |
| --- | --- |
| Index the history by name | A format change, and a second history row for every write. |
| Find a changed slot's history row from its version | A pruned tombstone leaves no version, and a switch changes the version without a history row. |
| Cache, per snapshot, the greatest name in the history up to some timestamp, and skip that part | A two-phase commit is resolved after later direct writes, so it can add history below that timestamp. The cache would need a bound from the lock table and the batch in flight. This is the one to build if such directories appear. |
