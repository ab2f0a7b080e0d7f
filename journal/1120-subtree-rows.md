# The objects of a subtree share their rows

**Problem.** `bench directories` needs 2,000 tasks a second, each with five directories. At e9135f9c, 700 took 14.5 index cores, and 2,000 ended with a failed call.
A task made 12 LISTs for its 4 objects, and 16 requests for single shards. Claims and releases were 34 of its 101 row writes. Every step of the reconciler was written for one directory, and [group commit](1021-group-commit.md) had merged only their transactions.

**Decision.** A claim row or a release row may hold keys of many directories. It is named and placed like a child of their deepest common directory, so the scans, the backlog count and the ownership rows did not change, and older rows need no migration.

| step | what is shared |
| --- | --- |
| walk, purge | One `read_shards` request and two row requests to each partition, for each level of the subtree. |
| claim | Up to 256 files and markers of subtrees that were found free. |
| verification, and the check before a DELETE | One LIST without a delimiter. |
| switch | One transaction, with one release row for each partition. |

| question | choice | what lost |
| --- | --- | --- |
| Who decides the claims of a subtree row | `SubtreeClaimFinisher` ends the usual ones, and moves the others to rows of their directories. | A view for each claim in `ClaimDecider`, all of whose rules are stated for one directory. |
| When a flat LIST proves absence | Only if it is complete. Otherwise the remaining keys are split by their next character. | A key range. SeaweedFS lists `a/b` before `a-`, so the end of a range proves nothing there. |
| Which releases | ListGuard's own objects in directories that clients made. | All: early deletes and imports look the others up by key. |

## Counts

`PROGRAM=DirectoryCost experiments/reconciler-cost/run.sh`, one deterministic run each. A is a directory of 8 files, and B the mean directory of `bench directories`, as in [entry 1020](1020-life-of-a-small-directory.md).

| step | rows A / B | peer requests | log entries | scans | LISTs |
| --- | --- | --- | --- | --- | --- |
| e9135f9c | 49.5 / 20.3 | 19.8 / 5.1 | 12.0 / 1.5 | 15.0 / 10.9 | 3.0 / 2.4 |
| subtree rows and level-wise reads | 41.2 / 13.4 | 18.1 / 2.9 | 10.5 / 1.0 | 12.1 / 7.5 | 0.06 / under 0.05 |
| e2313899: shared rows of dropped shards, renames from the path cache, and the same day's pacing and replica reads | 36.7 / 12.6 | 17.1 / 2.6 | 9.9 / 1.0 | 10.1 / 6.7 | the same |

The dropped shards' own share of the last step is 1.7 / 0.75 rows. **B meets the target of 15 rows, and A does not.** A's 8 files are in that count.

| what remains in A | rows |
| --- | --- |
| headers, history, blocks and results of the batches with its changes | 15.1 |
| two-phase commits, mostly of its rename at 600 a second | 6.8 |
| slot tasks: of its mkdir, of its tombstone, of its shard | 5.1 |
| parent link, log of renames | 5.1 |
| ownership, retained tombstones, releases, claims, dropped shards | 4.5 |

## On real processes

Three nodes on quiet machines of 32 cores, with 4 or 5 s of lag. The profiler ran in the first two, and in the second the JIT compiler still took 21% of a node.

| commit | tasks/s | index cores | LISTs/s | p99 of mkdir / rename, ms | result |
| --- | --- | --- | --- | --- | --- |
| e9135f9c, one run | 700 | 14.5 | 8,400 | 59 / 63 | no dropped call |
| fcf1c9d9, with subtree rows, one run | 1,200 | 14.9 | 96 | 64 / 66 | all conditions met |
| before the last repairs below, three runs of 15 s | 2,000 | 18.8, 19.2, 18.8 | 11,900 to 16,400 | 116 / 185, 79 / 111, 70 / 90 | no dropped call; `natural_keys` missed |

No gain was shown in `partitions`. It took 18.0 index cores before and 18.2 at fcf1c9d9, on different machines and with different lags, and both runs dropped calls.

On four cores that 150 tasks a second overload, one run each completed 75 before and 112 after.

## What failed

- **The fallback was a trap.** Cold JVMs left the reconciler 15 s behind, and at 4 s of lag a job is deleted after 17. Its claims then fell back to rows of single directories, which cost the old 12 LISTs a task and kept the reconciler behind.
  A row whose subtree is gone is now discarded as one. A test counts its rows; the repair has not been timed by itself.
- **Point reads became a scan.** One request names the marker task of hundreds of directories. `BatchReader` read those with one scan, which passed the delete markers of the whole queue: 5% of the profile at 1,200 tasks a second.
- **A release row of 512 objects outlasted its request window** with 4 store permits, and every DELETE then needed a HEAD. Directories now join a row only up to the number of permits.
- **The pruning checker took every LIST as delimited,** and failed seed 204 although a flat LIST had covered the key. The request log now records the delimiter.

## Tests

The simulation has 21 paths, and formed no subtree row in a sample of 30 seeds. `SubtreeClaimsPropertiesTest` changes jobs and restarts nodes during their claims; 400 of its seeds passed. So did one run of `experiments/reproductions/review-n/held_tree_load_under_faults.py`, with five faults.
Each of the three new rules in `experiments/rule-removal/directories.txt` fails its named test when it is removed.

## Deletes of single files

A batch's releases in four or more sibling directories also share a subtree row. With `DELETE_EACH_FILE=1 JOB_COUNT=6`, the end of A went from 62.6 to 54.7 rows and from 2.0 to 1.4 LISTs. A recursive delete takes 8.5 rows.
The deletes of smaller batches stay with their directory, which then has two claim rows, so ownership rows, retained tombstones and prune tasks rose by 2.4 rows. The counts of the nightly mix are unchanged. This was not timed.

## Next

- The releases of small directories need an owner that always follows the grandparent, and their prunes one LIST.
- A directory in a young temporary one needs no shard task, if that ancestor's task walks it: 4 of a task's 63 rows.
- A marker row and a parent link for each directory are 17 more.
