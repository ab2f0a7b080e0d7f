# The leader plans creates and deletes of single files

**Problem.** The node that took a request planned it, so it had to learn the slot first. A delete read its slot, and an overwrite
failed once before it did. After a split, a create whose lease was older than the split also took a timestamp and asked shard 0
whether its staging key had been committed there. At 591756b7 that was 0.67 and 0.62 peer requests per file.

**Decision.** The node checks the path and the lease from its caches, and sends the client's request with the entries of its parent's
path (`OperationSender`). The leader plans it inside the batch, against the slot that the batch reads anyway (`LeaderPlanner`).
The rules are pure functions in `FilePlanner`, which the general planner calls too. The leader returns only successes. A refusal
could rest on a locked slot, on the wrong shard, or on the effect of the same request, so it is a conflict, and the general planner repeats the work.

| option | result |
| --- | --- |
| The leader resolves the path and the lease | Every leader would read each lease and each task directory, and a miss would need I/O before the queue. |
| The sender dates the removal | A delayed delete could remove a file that is newer than its date. The leader dates it, and conflicts if it does not know the store's time. |
| Recursive deletes as operations | One that names a directory would wait for a batch in vain, up to 32 ms. They keep the general planner, even for a file. A non-recursive delete of a directory, and a refusal, do pay that batch. |

## The read of shard 0

| option | result |
| --- | --- |
| Cache a lease's rows in shard 0 | With 6,000 writers, a job of 10,000 files has under two files per lease (computed). |
| Infer it from an empty slot | Wrong: a prune empties the slot while the lease lives, and a key can be committed at another name than its own. |
| **Read the local replica** | Those rows are written only under the unsplit layout, and the split is applied after all such writes. So a replica whose header has the split's epoch has them all. A node without that replica, as most of a large cluster are, still asks the leader. |

## Gain

`bench nightly --profile tuning` at 600 creates and 600 deletes a second with an idle reconciler, one run each, on four cores. The control is the same build with the paths switched off.

| per file | control | with both changes |
| --- | --- | --- |
| slot reads at a peer | 0.49 | 0.05 |
| row reads at a peer | 0.23 | 0.07 |

[942](942-forwarding-per-tick.md) has the CPU times: the client and peer loops lose a quarter, and the batch threads take a fifth of that back. In a profile of
empty files, the sender's and the leader's planning are now 3.1% and 2.6% of a node's CPU.

**Wrong guess.** The plan still passes through `Transaction` and protobuf builders, which was expected to dominate. It is 2.6%. Applying rows is 14%, so the rows are the next cost.

**Tests.** `experiments/rule-removal/operations.txt` has the rules. Removing `row-before-split` fails `StagingCommitTest`, and removing any `operation-` rule fails `LeaderPlanningTest`.
