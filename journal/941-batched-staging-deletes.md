# Batched staging deletes, paid for by the restore

**Problem.** Since [397](397-slow-batch-delete.md), each staging object had its own DELETE, because a store may apply a batch, which has a body, after a restore
has given the object to a file again. That was a quarter of all store requests, and 128 permits per node limited three nodes to 19,200 files a second at a store latency of 20 ms (computed).

**Decision.** Delete in batches of up to 1,000, with 32 in flight per node. `restore` and `recover` copy each staging object that they keep to a key of the new
cluster, and release the old key in the transaction that writes the entry. A late batch then names only keys to which nothing refers.

| `experiments/reconciler-cost/run.sh`, per file | single deletes | batches |
| --- | --- | --- |
| requests that delete staging objects | 1.017 | 0.0014 |
| all store requests | 4.03 | 3.01 |

| option | why it lost |
| --- | --- |
| Batch only the sources of finished copies | The copy can be deleted or renamed before the batch applies. The restore then keeps the source. |
| Let the new reconciler copy them | The cluster would serve files that a late batch can still remove. |
| Copy on the index nodes | A large object outlasts a request's timeout, and a node signs nothing before it owns the bucket. |
| Keep the old key if a copy is refused | A missing permission would silently remove the protection of every file. The command stops and names the object instead. |
| One fixed key per source | A second attempt would overwrite the first one's copy, perhaps with another ETag, while the store shows either. |

A copy's key has the source's origin, so a later restore finds it as it finds a reconciler's. A repeated attempt releases the earlier attempt's copies while their sources exist.
A command of wire version 4 copies nothing, so the cluster refuses it before the takeover.

**Cost.** A restore makes one copy for each file that was not at its key, up to about 2 million at 5,000 files a second, and waits one more visibility delay. That size was not run.

## The sweep stays

In the simulation the sweep of abandoned uploads lists about 3 keys per file, and deletes some objects again because its listing lags. Both looked like costs per file. They are not: the sweep is
paced to 200,000 keys per lag bound, 2,222 a second, which is 0.44 keys per file at 5,000 files a second and 0.04 at 50,000 (computed). A repeated delete is now a key in a batch.

## Changed tests

- `RestoreTest.aSlowRequestOfTheOldClusterDeletesNothingAfterTheRestore` required that the bucket never changes. It now requires that the late batch removes exactly the old key, that no file refers to it,
  and that the file's bytes remain. It and its new twin for `recover` fail without the copy (rule `restore-copies-staging`).
- `RestoreModelTest` compares the objects just after the restore with those after convergence. It now leaves the new cluster's staging keys out of the first set, which is then what it was before this change.
