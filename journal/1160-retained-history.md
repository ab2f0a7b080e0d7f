# Retention and snapshots: a kept removal is a rename

**Problem.** A trial as a data platform's owner ran `rm -r` on a table of 200,000 files. The bucket still had its objects three minutes later, and no command could bring them back.
Beside an overwrite every 4 s, 16 of 94 Spark reads and 14 of 29 Dask reads failed: a listing is a snapshot, but its files cannot be opened after the next commit.

The hard part is not the entries but the bytes. An object moves from a staging key to its path, to another path after each rename, and the old key is reused.
So an old entry's `object_key` means nothing a few minutes later.

## Decision

A removal that must be kept is planned as a **rename into a second root**, `/.listguard/history/NAME`, to which no entry leads. [history.md](../docs/internals/history.md) has the design.

- The reconciler already moves a renamed file's bytes safely, against late requests, lag and direct writers. It needed two changes: no marker for that root, and paths that may start with `.listguard`.
- A retained file stays a live entry, so it always names its current object. No stored row ever names a key.
- Undelete is the rename back, and expiry an ordinary delete.
- No listing needs a filter. A filter that one of the listing paths forgot would show a deleted file.

A snapshot is a generation number. New entries are stamped with it, and an entry that leaves its slot leaves a row. A departed file is followed by an id to the slot that has it now.
Rules and snapshots belong to paths, since every Spark overwrite replaces the table's directory.

| option (none was built) | why it lost |
| --- | --- |
| Keep the slots' history for days, with the pins of [1061](1061-pins-of-single-trees.md). This was the plan. | A read seeks once for each 34 s of age, which is 18,000 seeks for a week. Each step of the horizon reads every pinned shard. A pin is one instant, and a retention is every instant. It says nothing about the bytes. |
| The same, with a forwarding row for each released object | Every switch, release and purge would need to know whether its file is retained. Those are the hottest paths, and a purge does not know its path's rule. |
| Delay the deletes, and leave the objects at their keys | The bucket would not converge, and the next file at that path could not get its key. |
| The store's versioning | ListGuard requires none, and its versions know nothing of renames. |
| A snapshot as a copy of entries and bytes | It doubles the storage, and races with deletes until the copy ends. |
| A hidden slot `.listguard` in the root | Backups and `fsck` would cover it unchanged, but each of the listing paths would have to hide it. |
| Arrival by `Slot.version` instead of a stamp | The reconciler's switch changes the version. |
| A log of renames by path | It needs the order of commits, which a plan does not know: a child's rename can be planned after its parent's and commit before it. |
| Refuse renames out of a tree with a snapshot, as ZFS does between datasets | `mv table old; mv new table` is how the shell commits. The snapshot tracks the destination instead. |

## Backups

A restore changes every directory id, and follows the bucket as it is now. Rewriting the departed entries with the new ids would cost only the changes, but the workers that restore segments do not report their ids.
It would also lose a snapshot at the first overwrite after the backup, whose removal the backup does not know. That is the usual case. So a backup lists each snapshot whole, and a restore finds each file by its length and ETag.
The cost follows the snapshots' total size, and was not measured.

## Measured

`INDEX_NODES=1 experiments/history/undelete_table.sh`: one node, one store and the commands on three cores of a busy machine, at a lag of 2 s. One run, in which a build shared those cores.
The times include the start of the command's JVM, which is most of the first rows: `retention set` does almost nothing.

| step, on 200,000 files in 227 directories | time |
| --- | --- |
| `retention set` | 1.3 s |
| `snapshot create` | 1.4 s |
| `rm -r` | 1.3 s |
| until the bucket has converged | 161 s |
| `du` of the snapshot, after that | 3.9 s |
| **`undelete`, after that** | **1.1 s** |
| from the end of the retention until the bucket has converged | 45 s |

The listing and five sampled files were the same before the delete, in the snapshot and after the undelete.
Not measured: `production` with or without a retention, an undelete of many separate removals, and Spark beside an overwrite. A path without history adds one id to each path check, and one lookup of a cached table.

## What the checks found

- **A retained overwrite deleted a producer's write.** A rename takes along every version up to the store's latest possible date, and its caller waits until that has passed. An overwrite does not wait.
  So a direct write 1 s later went with the old file, and was deleted at its expiry. The new model did not see it, since it has no direct writers. Running the existing direct-writer seeds with a retention on `/` failed 2 of 60.
  A retained file now covers only what its removal would. Those seeds are now a range of their own.
- **Removals were ordered by their plans' timestamps,** and a first attempt is planned at a stale one. So `rm -r` could sort before an earlier overwrite in that directory, and an undelete took the wrong one. One of 700 seeds showed it.
  A mutation in a covered path now takes a new timestamp for that order. My first test of it passed without the fix, because that node happened to have a fresh timestamp; it now tries every pair of nodes.
- **A split dates the import of its new shards anew.** The guard against directories that were merged at the snapshot's time read any shard, and refused 4 of 40 seeds. It now asks the first shard.
- **`PRECONDITION_FAILED` from a lookup loops forever** in the client, which takes it for a replaced file. The snapshot reader uses other codes.
- **A restore dropped an undeleted file** whose object was still under `.listguard/history/`, because it finds sources only in the directories that it lists. It now lists those too.

Each of the 18 rules in `experiments/rule-removal/history.txt` was removed once. The model's seeds noticed 11, and `RetainedHistoryTest` the other 7.

| removed rule | seeds until a failure |
| --- | --- |
| `history-not-at-leaders`, `history-arrivals`, `history-retention-holds`, `history-undelete-replaces-nothing` | 1 |
| `history-new-entries`, `history-empty-directory`, `history-current-object` | 4 |
| `history-tracks-renames`, `history-snapshot-holds`, `history-oldest-descendant` | 6, 6, 7 |
| `history-rules-in-plans` | 57, which is more than CI's 30 |
| `history-new-directory` | over 60, so it got a test |

## What is left

- A removal that follows the last backup loses its path in a restore. A small object beside it could keep that.
- A restore loses a snapshot one of whose files was renamed after the backup. It searches only the retained objects by content.
- It also lost one with no change after the backup, if copies were pending. [1161](1161-snapshots-with-pending-copies.md) fixes that.
- **Creation is not constant.** It reads the tree's listing to refuse merged directories, which a rename can put anywhere. A count of the merged directories in the cluster would skip that in an imported bucket.
- Single files in a covered path lose the leader's planning. A create that replaces nothing could keep it.
- The memory budget charges a retained delete as a delete, although its plan is a rename's, and an undelete as one operation.
- `verify faults` has no snapshots or undeletes.
