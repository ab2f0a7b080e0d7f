# A check of changed tests, and of the changed safety rules

A model that wrote none of the changes read the commits from 8098f4f6 to 9dd1974c. It found one wrong answer, which it fixed.
No existing test, checker or benchmark lost an assertion or a load. One Spark case had left CI and is back, and one promise became narrower.

## A stale lookup beside a split

Since 1f7aa0fa, a lookup returns a committed write from the lock table. It looks there twice, before and after the batch in flight, and took an empty second result to mean that the lock was released.
But the result is also empty while a transaction locks the whole shard, and a split takes that lock beside the holders of names. If the awaited batch had the split's prepare, the lookup read the slot from before the commit.
A listing resolves its path by such lookups, so it could list a directory that had been renamed away.

On processes, `experiments/request-cost/RenameBesideSplit.java` found 6 renamed-away sources in 491 splits at 21bc6fae, and none in 1,356 with the fix.
The simulation did not show it. The split's prepare must share a batch with a write to the directory, and the lookup must arrive before that batch is evaluated and continue before the next one starts.
Two versions of the test passed without the fix, because a further lookup or the maintenance timer had queued the release.

In e86111f4 the second case takes the ordinary read path, which resolves the committed holders. `UnresolvedCommitTest.lookupSeesTheCommittedWriteIfASplitLocksItsShard` fails without that.
After the fix, one overloaded run on two cores checked 3,734 listings without a violation. It dropped 1,079 calls, and was not run without the fix.

```sh
bin/listguard bench directories --task-rate 40 --max-lag 3s --warm-up 20s --duration 100s --set index.split-threshold=6
```

## The other safety rules

These were only read. No fault was found.

| change | why it holds |
| --- | --- |
| prepares that are deferred beside a batch (1f7aa0fa) | The check and the start of an evaluation share a monitor. A prepare that overlaps the batch waits, and capacity returns only when the append is applied. A chunk is sent once, so it is never both deferred and logged. |
| the header of a lookup that reads a locked write | It lacks that write. The one caller that concludes "never written" from it, and may have read one name, commits on condition that the shard is unchanged. |
| slots left to the horizon (51f51d21) | The drop marks the shard, which then refuses writes. Large directories have always been purged this way. |
| shared reads of pending imports (21bc6fae) | Each read still takes a timestamp after its call. |
| early lookups (5af303fb) | The mutation applies the observation rule from before the LIST, and filters the page itself. Only exclusive names use them. |
| flat LISTs in a delete (6db9ed21) | They have the removal's cutoff, and each page's slots are still read afterwards. |
| the split gate (150234ca) | It reads the logged result after the header, and the split follows every write under the old layout. |
| snapshots without a tree read (2658b993) | Data of 8098f4f6 has no `IMPORTED_TREE` row, so its imported trees are read once. A merged directory that the check misses fails the snapshot's reads. |
| the restore of pending removals (cc4d4504) | They are restored only under the retained root. An earlier backup has none. |
| the audit log (44a4c5af) | A rotation syncs the previous file, and a reply still follows the sync. |
| spare nodes (80c332d5), repeated mutations (12dbc5d1) | They only choose a node. The request id is the same. |

## Tests, checkers and benchmarks

| what | change | verdict |
| --- | --- | --- |
| `HistoryModel` | An undelete as of a time now omits an entry if an ancestor was placed after that time. | **It follows a narrower promise;** see below. The model is still exact. |
| `HistoryWriter`, `SnapshotChecker` | They moved, so that `verify faults` uses them. On processes, a scenario stops comparing its namespace after a call that may still be applied. | Equal in the simulation, where every request expires. A listing's permanent refusal now fails the run, and was retried. |
| `verify faults` | It has the workload `history`. | Stricter. With `clock-jump` it sends no undelete as of a time. |
| `RetainedHistoryTest` | Two tests of a same-second write became one, with retentions of 0, 1 and 30 s. | Stricter. The expected failure now passes. |
| `RestoreOfHistoryTest` | A pending removal keeps its path, and is undeleted by it. | Stricter. The expected failure now passes. |
| other expected failures | They have new names. Six are new. | Each of the other 58 expects the same failure text. |
| `KnownIssuesTest` | It compares pairs of name and test. | Stricter. |
| `AtomicCommitterIT` | It also runs under a merged parent. | Stricter. |
| `SparkIT` | The atomic commit on Spark 3 also runs under a merged parent. | Stricter since f9872107. Until then that case had replaced the one with a new parent in CI. |
| `LeaderPlanningTest`, `ExistingTableCommitIT`, `SimulationTest`, and tests with new signatures | Code moved, or counters were renamed. The existing objects of `ExistingTableCommitIT` are empty, and had 1 byte. | No assertion changed. |
| `bench nightly`, `bench whole-bucket` | New options. With six or more nodes, clients discover all and keep two connections. | The default loads and checks are the same. `--skip-import` omits the directories that `whole-bucket` has changed. |
| `experiments/reproductions` | Copies of support files and an earlier harness are gone. | CI does not run them, and this check did not either. |

## Promises

- **`undelete --as-of`** promised everything that was under the path at that time. It now promises what was deleted or overwritten at the path that it had then.
  The old code did not keep the promise for a renamed file either. But the fix that stops it from returning half of a later job also omits the files of a directory that was renamed after that time. `undelete-omits-renamed` has the expected failure.
- G1 to G9 are unchanged. The text on direct writers was reordered, and has the same exceptions.
- A shed call's second attempt is now also refused while the node's threads are busy.
- No guarantee was traded for speed.
