# 1270: The final check of the promises

A model that wrote none of the code listed the promises of the brief and of `guarantees.md`, `history.md`, `adoption.md` and `backup.md`, and checked them on real processes.
The harness is [experiments/history-check](../experiments/history-check), and the finds are in [review-p](../experiments/reproductions/review-p/REPORT.md).

## Promises

| promise | source | check |
| --- | --- | --- |
| An acknowledged call shows in every later listing, lookup and read. | brief, G1 | Each subtree's record must be linearizable, with bytes, ETags and user metadata. Bursts of equal reads on one node follow a fifth of the mutations, for its caches and its own replica. |
| A deleted or renamed-away path never reappears. | brief, G2 | The same, in created, merged and imported trees, and again after convergence. |
| A tombstone is pruned only after verification. | brief, G3 | Only through G2. The store's request log was not checked. |
| Each file has one name during a rename, and a survivor finishes it. Batches, swaps and `mv --replace` are atomic. | brief, G4, gateway.md | Linearizability, and the bucket at the end. |
| Without a quorum, calls fail. "Not applied" is true, and a retry applies once. | brief, G5 | No call inside such a fault has an answer. Gateway requests are abandoned and retried. |
| A listing is a snapshot. | G6 | Pages of 1 to 1,000 entries from random nodes, with pauses of up to 12 s. |
| An unclosed file is never visible, and a read has the acknowledged bytes. | G7 | Aborted streams, and a final read of the files. |
| The bucket converges, and loses no bytes. | G8, G9 | Its keys and ETags equal the model. `await-converged` and `fsck` succeed. |
| A demotion, a lost disk or a reboot costs no answer. | guarantees.md | A node is slowed until its metric shows the demotion. Another fault can follow meanwhile. |
| `adopt`, `release` and `import` change no listing. A direct write in a merged directory is listed. | adoption.md | They run among the calls. Direct writes are made only while the subtree is idle. |
| Removed files and snapshots are in no ordinary listing, and snapshots are read-only. | history.md | The model has no such entries. `held_deleted_files_stay_unlisted.py` covers Hadoop and the CLI. |
| `undelete` is atomic, returns the last removal once, and replaces nothing. | history.md | The model keeps every removal. Some retentions are 2 s, so that sweeps race with it. |
| `undelete --as-of` returns what was there then. | history.md | Fixed scenarios only, with Spark and the gateway. |
| A snapshot keeps one instant through renames, deletes and the reuse of its name. | history.md | Its reads are in the linearization. |
| Nothing is left once the retention has passed. | history.md | `.listguard/history/` becomes empty, and the files are read again. |
| A restore returns each unchanged file and snapshot, and no removed path. It follows the later changes that reached the bucket. | backup.md | Backups with work pending alternate with backups among the calls. The same subtrees go on after each restore. |

Not checked: lag past the bound, races with direct writers, rights, TLS, power loss, membership changes, a real store, and any load above a few dozen calls a second.
