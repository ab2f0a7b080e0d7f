# 070. The reconciler's rows

**Problem.** A file create or delete must stay a write in one partition, but a claim on a key needs one home for all
nodes, and a LIST page should verify many keys. The options below were compared on paper; only the chosen one was built.

## Ownership

| option | result |
| --- | --- |
| Trust the store: copy if the key is absent. | With lag past the bound, a copy overwrites the object of a renamed file. Rejected. |
| A row only for objects that are away from their entry, and a hold for every renamed directory. | A subdirectory can be renamed out before the walk reaches it, so holds would wait for each other, in cycles. Rejected. |
| **A row for every owned object,** in the partition of the hash of its parent prefix. | One more row per file, and adoption becomes two-phase. "Unowned" is a condition of the claim's own transaction, and the pruner reads one table. |

The row of a client's staging object is in the partition of the commit, so a create writes two extra rows (this one and
its task) and needs no extra round trip. The row lives until the object's delete is acknowledged. Dropping it once a
LIST shows the lease's prefix empty was rejected: one stale LIST would make a committed object look abandoned. The price
is that the sweep deletes some lingering objects a second time, and that a client which commits one staging key in two
partitions was not refused (fixed in [101](101-simulation-bugs.md)).

## Queues

Time-ordered queues scatter the files of a directory. Tables in key order, scanned every eighth of the lag bound, reread
each waiting row about eight times but keep siblings together. A split directory's tasks are in 18 partitions. If each
leader drove its own, one LIST page of 1,000 keys would serve 55 tasks, so one leader merges all 18 ranges instead. One
directory is therefore reconciled by one node.

## Fewer steps than the model

- A claim gets its deadline when it is created. The file's slot version and path check prove that no other claim came and went since the store was read.
- An acknowledged copy is recorded with its ETag and verified by LIST. The stamp is read by HEAD only after a lost reply.
- A copy that did not land is renewed, not abandoned, and a key that looks absent is deleted anyway. Both keep a key owned when lag exceeds the bound.
