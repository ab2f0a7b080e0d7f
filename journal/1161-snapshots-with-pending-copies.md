# A restore lost snapshots whose files were waiting for a copy

**Problem.** With no change after the backup, a restore dropped a whole snapshot if a rename or delete of one of its files had not been copied yet ([review-o 6](../experiments/reproductions/review-o/REPORT.md)).

**Cause.** A snapshot's file is bound to an entry, but the restore derived its candidates from object keys. The two differ while a copy is pending.

- A renamed file has its entry at the new path, and its object at the old key.
- A removed file has no entry at all, because a backup omits the retained entries. Its object went to lost+found.

## Decision

Only the restore changes, so existing backups gain too. The test of identity is still the length and the ETag.

- The backup already names every file whose copy is pending. Those under a tracked path are now candidates, by content.
- An object that no entry refers to becomes a removal of its own if a snapshot's file has its key, length and ETag, and if lost+found would have taken it. That needs the ownership rows, so snapshots now follow them.

| option (none was built) | why it lost |
| --- | --- |
| Record each file's present path in the backup | It walks the parent links of every departed file in every backup, and does nothing for a delete. |
| Bind the snapshot to the entry in lost+found | That directory would have to be a tracked path, and it lists the deleted file. |
| Back up the retained entries whose copies are pending | It would keep the removals' paths too. But finding them walks all retained entries in each backup, at a cost that is not measured. |
| Give a removal the object at its former key, by its size | Another version of that path can have the same size, so an undelete could return wrong bytes. |

## Checks

`RestoreOfHistoryTest` has five cases of pending changes and eight random seeds. Without the fix, all five cases and six of the seeds fail. With it, 80 seeds passed.

## What is left

- A removal whose copy was pending loses its path (review-o 7). Its bytes are reported, as `retained` or `orphaned`.
- If a removed file's object moved to a staging key after the backup had read the snapshot, and no further, the snapshot is still reported as `removed`.
- A restore with snapshots reads the backup file twice more, and sends one HEAD for each such removal. That time is not measured.
