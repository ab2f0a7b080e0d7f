# The reconciler's CPU time after packing

**Question.** What is left to gain in the reconciler's own code, once its rows are blocks and frames?

**Method.** async-profiler on `experiments/reconciler-cost/run.sh`, which runs three nodes on one thread. Only the copy and prune phases count, without the simulated store and the oracles.
It has no RocksDB, sockets or wake-ups. One run before and one after, on shared cores whose load differed, so only the shares are comparable.
A run of `bench nightly` on three cores was overloaded at 1,000 files/s, and gave no profile.

| part | before | after | change |
| --- | --- | --- | --- |
| `StagingKeys.parseLeaseId` | 4.7% | 0.4% | No regular expression |
| sorting and comparing row keys | about 4.2% | about 2.7% | `ByteBuffer.mismatch` instead of an iterator over bytes |
| serializing and compressing frames | 7.1% | 8.3% | none |
| parsing rows and frames | 4.4% | 4.8% | none |
| packing blocks | 2.0% | 2.0% | none |

The rest is flat: no other method of the product has 3%. The guess was that the purge of a directory would need its own path by block. It is not among the 80 most expensive methods, and its releases take about 16 bytes per file.

The names of prune tasks are now a frame too, which took `SLOT_TASK` from 29.5 to 1.1 log bytes per file.

## What stands in the way

| cost per file in the nightly mix | cause | remedy |
| --- | --- | --- |
| 2.0 row writes, 139 B | The ownership row of each staging key | Ownership by the slot. Blocks do not help: the keys are random, and each create writes alone. |
| 2.8 `PREPARED` writes and 600 B in jobs of 10 files | Each directory takes its own two-phase commits. | Reconcile sibling directories together. |
