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

## Runs

All used the simulated store, with a lag of 1 s, or 3 s for `undo`. The busy machine gave five cores, shared with other checks.

| profile | commit | machine | applied mutations | answered reads | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `history3` | 8098f4f6 | busy | 520 | 7,216 | 21 | Linearizable. The final commands did not start, by a mistake in the harness. |
| `history3` | cc4d4504 | busy | 561 | 8,255 | 22 | no violation |
| `history5` | 6a58010e | busy | 701 | 9,113 | 27 | no violation |
| `history3` | 21bc6fae | 8 cores | 6,327 | 54,921 | 47 | Linearizable. Two abandoned multipart uploads kept `await-converged` waiting. |
| `history5` | 21bc6fae | 8 cores | not kept | not kept | not kept | no violation |
| `history3` | 57312248 | busy | 1,957 | 14,255 | 30 | Linearizable. Two such uploads, and `fsck` named two direct writes of a round that failed before its import. |
| `undo`, one node | 8098f4f6 | busy | 2,159 | 4,092 | 4 restores | review-p 3 and 4; 4 of 17 rounds undecided |
| `undo`, one node, twice | cc4d4504, 29a6cd16 | busy | over 3,100 | over 5,800 | 3 restores | review-p 4, which ended one run; a mistake in the harness ended the other |
| `undo` | 21bc6fae | 8 cores | 5,912 | 10,356 | 5 restores, 2 faults | review-p 3, 4 and 5 |
| `undo`, one node | cee3d7b9 | busy | 3,865 | 8,468 | 4 restores, 2 faults | only the known issue restored-snapshot-attributes; the checker took several minutes |
| `undo` | eec3410a | a separate VM | 6,858 | 11,514 | 5 restores, 2 faults | [Three violations](#the-three-violations-at-eec3410a): restore-undoes-undelete twice, and a gap of the model. Two other rounds of 14 are undecided. |

**No run listed a deleted or renamed-away file, lost a file's bytes or answered without a quorum.** One find listed a deleted empty directory, review-p 4. Two restores omitted an undeleted file.
Each slowed node was demoted. The checker reported 296 of 296 planted errors of 19 kinds, and 16 of 16 in the records of restores.

**These runs are weak evidence about rare races.** Those at 21bc6fae did not show that commit's stale lookup beside a split, which e86111f4 fixes.

## The three violations at eec3410a

Another model, which wrote neither the code nor the checker, classified them from the rounds' records and the output of `restore`. Each follows a backup that was taken among the calls. Times are seconds of the record.

| round | calls | result of the restore | verdict |
| --- | --- | --- | --- |
| r0001 | Delete of a file at 125.5, backup between 130.3 and 134.5, undelete to the same path at 137.1. | The file is absent, with no difference line. A restored snapshot still has its bytes. | new: restore-undoes-undelete |
| r0011 | Delete of a file from 447.7, backup before 448.8, undelete to the same path at 451.3. | The file is absent, with no difference line. | the same |
| r0003 | Recursive delete of an empty directory at 126.4, the backup of r0001, undelete to another path at 141.9. | A second undelete succeeds at 338.7, and returns an empty directory. | gap of the model |

The record has neither the backups nor the bucket, so the backups' times are inferred from the differences, and the causes come from `RestoreOfHistoryTest`, which gives both outcomes.
The checker stops at a round's first violation, so the later calls of these three rounds are unchecked.

**restore-undoes-undelete.** The backup has a tombstone at the path, and a retained entry whose object is still at the old key. The undelete reuses that object, so the converged bucket is as it was at the backup.
The restore takes that for a pending copy, and gives the object to the removal. In the fixture that happened to a file and to a directory at every tried delay between the backup and the undelete, from 0 to 3.5 L.
The mechanism is that of restore-undoes-later-calls, but that issue names only deletes and renames, and leaves the file listed. Here an acknowledged, converged file is unlisted, and expires with its removal.

| option | assessment |
| --- | --- |
| List each pending removal's file whose object is at its old key. | Rejected: it lists deleted files whenever the index was lost before the copy. |
| Print a difference for each such removal. | It ends the silence, but also names every ordinary pending delete, and the file stays unlisted. |
| After an undelete to the key that still has the object, copy the file to that key again, through a staging key, before it counts as converged. | Preferred, and not built. A restore lists an object that ListGuard wrote after the backup. It costs up to two copies for each file, and changes the reconciler's rules, so it needs the simulation. |

**The gap of the model.** `apply_restore` keeps only the removals that existed just before the restore. A restore also gives a removal of the backup its own path if the bucket has as many files and bytes of it as the backup recorded.
That always holds for a removal without files, even if an undelete followed the backup. `history.md` now says so. The checker is unchanged, and still reports both cases.

## What the finds had in common

Three of the five need a restore or a time, and then further ordinary calls. The existing tests of restores compare the restored tree and stop.
Review-p 4 showed only because the same subtrees went on afterwards.

**A wrong guess.** The first sign of review-p 4, an emptied parent that stayed, was put down to a marker from after the backup. A script that listed the keys at once passed. The directory returns only after its tombstone is pruned.

**Changes to the checker after it had reported something.**

- A conditional rename of a missing key may answer 404 before 412, and removes that key's empty parents, as `gateway.md` says.
- After a backup among the calls, the load clears each directory's marker, because the bucket does not show whether it was explicit.
- `await-converged` may time out on no more uploads than the load has abandoned. A failed round's direct writes are imported before `fsck`.
- A restored removal lasts 7 days, so the expiry is not checked after a restore.
- The two known issues that the load meets are counted, and their calls left out of the search.

## Earlier testers' scripts

Of 86 scripts for the bugs of 7cc3334, 80 pass, and none shows a regression. Three of those needed the present log format or table tag.
Five others passed only in a second run, after a failed set-up on the saturated cores. The remaining six:

| script | class |
| --- | --- |
| `k18_store_outage_stops_authoritative_listings` | known issue store-outage |
| `k10_plain_marker_lists_file_twice`, `hive_table_insert_is_not_atomic`, `rename_past_path_limit_breaks_fsck` | refusal by design |
| `old_gateway_deletes_protected_files` | refusal by design: wire version 2 is no longer served |
| `completion_reports_unknown_outcome_as_unavailable` | trigger gone |

Fifty concurrent appends of 100,000 files all committed at the default heap, in 155 s on 8 cores (21bc6fae, one run).
