# 1283: Six failed seeds with direct writers

**Problem.** At b330f6b3, five seeds below 100,000 and one with a retention fail. Each was replayed with `bin/simulate --trace`. All six need a direct writer, and none has a violation for a listed file that was deleted.
Five are [known issues](../docs/known-issues.md#with-direct-writers), and one is new. The product and the checkers are unchanged, so all six still fail. Times are simulated seconds.

| seed | L, s | issue | events |
| --- | --- | --- | --- |
| 32054 | 8 | `blocked-rename-hides-writes` | The rename of `a` returns at 29.0. Overwrites of `a/g` at 24.5 and 30.8 block its copy (`old-key-reuse`). The write of `a/_SUCCESS` at 29.0 misses the final listing at 111.4. The tombstone is split at 118.6, 11 L after the rename. |
| 89597 | 12 | `blocked-rename-hides-writes` | The rename of `a.b` returns at 431.2. Overwrites of `a.b/f` at 425.1 and 433.9 block its copy (`old-key-reuse`). Three writes under `a.b`, from 433.0 to 434.4, miss the final listing at 542.7. The tombstone is split at 551.2, 10 L after the rename. |
| 45842 | 4 | `write-beside-reconciler` | The delete of `a.b/f` returns at 124.0, the key is written again at 125.1, and the reconciler deletes it at 128.8. The store refuses conditions. A fallback copy reads the lost version from a stale replica at 132.5, and its DELETE at 170.9 is [reported again](702-loss-reported-twice.md). |
| 71867 | 12 | `write-beside-reconciler` | `a.b` is renamed at 147.4, and its file `g` is deleted at 150.0. `a.b/g` is written again at 154.6, and the reconciler deletes it at 163.8. The store refuses conditions. The stale fallback copy is made at 173.0 and deleted at 196.4. |
| 97451 | 12 | `leaked-fallback-copies` | `a` is renamed at 69.0, `a/_SUCCESS` is rewritten at 69.7, and the directory is renamed back at 78.0 and away again at 118.0. The file is deleted at 121.9. Its fallback copy of 66.7 stays, and a problem names `a/_SUCCESS`. |
| 2000001935 | 4 | **new:** `moved-tombstone-hides-write` | `c` is renamed at 71.0, and `c/a.b/_SUCCESS` is written at 95.3. The subdirectory `a.b` is renamed out of the moved directory at 95.6. That directory returns to `c` at 112.0, with the tombstone of `a.b`. The object stays in the bucket, hidden and reported, also after an import. |

In 32054 and 89597, a listing that was added temporarily after the final reads, and before the import, has those writes.

## The new issue

A tombstone hides the objects at its key that are not dated after its removal, and it moves with its directory. So it can hide an object that its removal never covered.
The guarantees and the checker allow that only for a write that is concurrent with the rename. This write preceded the rename by 14 s.
`hidden-earlier-write` does not cover it either: the store had listed the write for 10 s by then.

`MovedTombstoneTest.importListsAWriteAtTheKeyOfAMovedTombstone` is expected to fail, and needs no retention and no fault. Without the rename of the subdirectory, the same steps pass.
**No recent change is the cause:** the steps give the same listings at 8098f4f6, with 4 s or 10 s for each of the two intervals. On both commits, a second write of the key and an import list the file.
