# 281: Reconciling by range instead of by file

**Problem.** A file's life cost 17.8 row writes and 18 point reads, and RocksDB took 3.4 of the index's cores at 5,000 files a second (entry 250).
The aim was 6.5 writes. **It is missed: the result is 13.9 writes and 7.7 point reads.**

## Each step's gain

`experiments/reconciler-cost/run.sh`, per file. Each row includes those above it.

| step | row writes | point reads | scanned rows | harness CPU, µs |
| --- | --- | --- | --- | --- |
| before (entry 250) | 17.8 | 18.0 | 9.4 | not comparable |
| paged walks (280), and a scan for adjacent keys | 17.9 | 7.5 | 21.1 | 546 |
| one task per shard | 15.8 | 7.7 | 18.2 | 525 |
| range deletes, and the bound ownership row | 14.9 | 7.3 | 15.5 | 466 |
| **prunes queued by the delete claim** | **13.9** | **7.7** | **13.4** | 421 |
| not kept: prunes without history | 13.4 | 7.7 | 13.4 | 453 |

The bound ownership row alone saves 0.36 point reads and 1.8 scanned rows, and no write. Remote prepares fall from 0.040 to 0.030 per file with the range deletes.
Each CPU time is one run on 8 cores at a load average of 5 to 50, so the last two rows show its noise.

**A scan for adjacent keys.** A point read of a stored row takes about 25 µs and a scanned row 1 µs (entry 017). `BatchReader` scans for 8 or more keys of one
table, and falls back to point reads once it has skipped 4 rows per key. It also replaced the import's check for an empty range.
Most remaining point reads are a create's, of absent keys, which a Bloom filter answers in 2 to 3 µs. Here each job has one lease, so its staging keys are adjacent too.
With thousands of writers they are not, and a file has one more point read.

**One task per shard.** A create in a subdirectory of a temporary directory writes the shard's task if it is absent. The rename's walk, or the purge, deletes it.
If it falls due first, a walk gives each file a task with the rest of its own delay.

| option | verdict |
| --- | --- |
| An ordinary put of the shared row | It saves little, and any prepared create would lock all others out. |
| A task per time interval, noted in the shard's header | A rename deletes the tasks while the header still says that one exists. |
| The history as the list of names | It expires after 3 minutes, and the delay is 15. |
| Shard tasks in every directory | One create a minute would walk a directory of millions each time. |
| **A put if absent, which conflicts with no lock** | Chosen, and the only one built. |

The difficulty is the delete, since a create that finds the task writes nothing. `experiments/reconciler-cost/shard_task_model.py` explores all 797,316 states of
3 creates, 2 crashing walkers and 7 rewrites of the walk. It loses a file if the delete does not rewrite the walk's row, if the walk does not read the tasks again after the commit,
or if the cursor advances without a condition. The first design, a blind delete at the start of a walk, lacked the first two.

**Range deletes.** The slots of a deleted directory used to move into the history, for older snapshots. They now stay in place until the horizon passes the drop.
Deleting them at once would expire open listings, and letting the purge wait for the horizon would let one pinned listing delay convergence for hours.
A page of up to 256 slots is still cleared singly, because 200 range deletes flush a memtable. The tests' row counts now leave out the slots of dropped shards,
and `LargeDirectoryTest` checks that the horizon removes them.

**The ownership row of a staging key** is sought where the key is bound before all partitions are asked.

**Prunes queued by the delete claim.** A deleted file's release is already pending work. So in a directory that a client created, its tombstone gets no task, and the end
of the claim queues one task for up to 1,000 names. The prune's checks are unchanged, and a tombstone that fails them gets its own task.

## Built and not kept

`experiments/reconciler-cost/unrecorded-prune.patch` leaves a prune out of the history. But a repeated import applies the observation rule in authoritative directories too,
and that rule reads the history. Other checks probably cover the case, but that is unproven. The nightly cycle would gain almost nothing, since it removes each emptied directory before its tombstones are due.

## Not built

| step | writes saved | why not |
| --- | --- | --- |
| Ownership of natural keys by range | 2 | Adoptions write ownership rows without a read, and claims, prunes, imports, backups and `fsck` rely on them. A single delete would have to split a range. |
| Committed staging keys by lease | 2 | The row is what refuses a second commit (entry 192), and the lease is in another partition than the slot. |
| The release in the tombstone | 1 | A create replaces a tombstone without reading it, and would lose the release. |
| No retained tombstone per object after a recursive delete | 0.5 | The directory's row hides the same objects, but their return would not raise the lag alarm. |
| One LIST for the verification and the prune | 0 | It saves 0.001 requests per file, and the prune must also look for `NAME/`. |
| A prune that does not ask every partition | 0 | Most batches are of directories, which need the answer. |

With the first four and the patch, 7.9 writes would remain. The estimate of 6.5 preceded retained tombstones, and left out shard headers and splits.

## The harness's CPU time is mostly its own

Entry 250 took its 415 µs per file for the index's logic. In a profile of 6,453 samples of the last step, the sorted maps that stand for RocksDB take 30%, the simulated store at least 23%,
and the counting 3%. So the logic is under 190 µs, and this harness cannot show what fewer RocksDB reads save.

## Open

A create in a split directory reads shard 0 if its lease is older than the split (`StagingCommits`). That is 0.5 remote requests per file here, against 0.14 row reads for all background work,
and they all go to one partition. It is the next thing to remove.

## The lag alarm among direct writers

It rose in 7 of 1,000 such seeds. We traced the first four. In each, a direct writer deleted the key between the reconciler's acknowledged copy and its verification, which
looks the same as a lagging store. The alarm's text names that cause, so nothing was changed.
