# 1260: Retained history: restores, constant-time snapshots, and a check on real processes

[1160](1160-retained-history.md) and [1161](1161-snapshots-with-pending-copies.md) each ended with a list of what was left. This entry closes most of both. [1261](1261-cost-of-a-retention.md) has the cost.

## A direct write in the second of a retained removal

A retained file is a renamed one, and a rename takes every version of its key up to a whole second. If the file's own object had that second, a later direct write went with it, and was deleted at the expiry.

| option | verdict |
| --- | --- |
| Delay the reply of the overwrite, as a rename does | Not built. It still takes a write that is concurrent with the call, which a delete promises to keep. |
| Date the rename before the object | Not built. Every reader of that date would have to exempt the file's own object, and one that was missed would lose the file. |
| **A date in the entry: another ETag of that second is no version of the file** | Chosen. Four places ask it, and one that is missed only behaves as before. |

Reading that code showed another wrong answer. A file that follows a direct overwrite got an entry without its generations, so it appeared in snapshots that preceded its creation.

## Constant-time `snapshot create`

The creation read the whole tree only to refuse merged directories.

| option | verdict |
| --- | --- |
| A count of the cluster's merged directories, as 1160 proposed | Not built. The root of most buckets stays merged, so it would rarely be 0. |
| A row for each merged directory | Not built. It adds a write to every adoption, and needs a migration that reads every directory. |
| No check, and an error at the first read | Not built. The user would learn that the snapshot is useless when it is needed. |
| **Ask the pending tasks** | Chosen. In a created, renamed or imported tree, a merged directory always has a task above it. Only the fact that an operator imported a tree was new, and is one row for each import. |

The snapshot of an empty directory takes 53 simulated tasks. That of a chain of 200 directories takes under 106 with the change, and 266 without it.
My first test used 300 sibling directories, and passed without the change: their scans share requests and caches.
700 seeds also passed with snapshots allowed in the runs without an import, where a wrong shortcut would fail a read.

A merged directory that is renamed into the tree between the check and the commit still gives an unreadable part, as before. Closing that needs a hidden snapshot that is checked after its commit, or a conflict with every rename of a directory. It is a known issue.

## Restores

**Pending removals** lost their paths, because a backup had no retained entries. It now has them as a second root, written by the code that writes any unsegmented directory.
The restore keeps only the files whose copies were pending, and finds their objects as it does those of renamed files. The entries also give each removal's totals, so one that no sweep had measured keeps its path.
This reads every retained entry in each backup, which 1161 had rejected. That time is still not measured. A flag for converged removals could skip most of it.

**A snapshot's file that moved after the backup** was not found.

| option | verdict |
| --- | --- |
| Bind it to the restored entry at its new path | Not built. After `mv /w/t /moved` under a merged root there is no such entry, and the snapshot would have to track each new path. |
| Take the unreferenced object, as 1161 did for pending deletes | Removed. An object at a staging key may be a live file that was being swapped, which belongs in lost+found. |
| **Copy the object into one removal** | Chosen. It costs the bytes of the moved files once more. |

A copy of a multipart object has another ETag. So a plain delete after the backup lost the snapshot too, which nobody had noticed. The copy's stamp names its source, which finds it after one move, but not after two.

## `undelete --as-of`

An independent tester found that it returned half of a job: a file that was written before the time, in a directory that was renamed into the table after it. **The model had the same fault,** so no seed could show it.
A removal's placement time is now that of the last rename of any ancestor, in both.

A file that was renamed after the time does not return. Returning it at its last path would publish half of a job that commits file by file, and its earlier path is not stored. The command now counts such entries. It is a known issue.

## `verify faults`

The simulation's model, writer and snapshot checker moved into the product's verification module, and run against real processes as the workload `history`.
A request id lasts minutes there, so a worker whose unknown outcome does not show in a listing ends its subtree, and its snapshots may have either state.

| planted fault | first violation, in a run of 70 s on three cores |
| --- | --- |
| A new entry is not stamped with its generation. | At the end of the first subtrees: snapshots list later files. |
| An undelete takes the first removal instead of the last. | After 40 s: the listing differs. |

## The memory budget

A batch is charged before it is decoded, when its paths are unknown. One with covered steps is now admitted a second time, with 3 KB more for each. That figure is an estimate from the 3.7 KB of a rename, and was not measured.
A charge during the plan was the alternative, but it cannot wait, so a large batch would be refused for good on a small heap.

## Measured

`INDEX_NODES=1 experiments/history/undelete_table.sh`, as in 1160: one run on three cores. The times include the start of the command's JVM.

| step, on 200,000 files | time |
| --- | --- |
| `retention set`, which does almost nothing | 1.8 s |
| `snapshot create` | 1.8 s |
| until the bucket has converged after `rm -r` | 109 s |
| **`undelete`, after that** | **1.3 s** |
| from the end of the retention until the bucket has converged | 64 s |

The listing and the sampled bytes were the same before the delete, in the snapshot and after the undelete. The second `rm -r` and the two commands after it took 8 to 11 s each, while two simulations shared those cores.
