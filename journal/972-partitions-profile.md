# 972: The partitions profile and the directories benchmark

**Problem.** `production` commits about six large, new directories a second. Real warehouses have 8 to 120 files a directory, tables that existed before ListGuard,
a rename for each task, tree queries and bursts. None of that had a benchmark, so none of it could gate a change.

| question | choice | what lost |
| --- | --- | --- |
| Where the existing tables come from | A second layout of generated objects, with the same 200,000 files a table. | Writing them: 8 million PUTs and a lag bound before each run. |
| Query sizes | Tables have regions of 1,000 and of 10,000 directories, and each size gets a third of the queried directories. | Equal numbers of queries: nine tenths of the directories would be in the largest. As it is, a full run has only about 13 timed queries of 10,000, so their p99 is their maximum. |
| Deletes | Replacements are the recursive half. The added partitions are the half that is deleted file by file. | A separate stream of recursive deletes, which would have raised the rate above that of `production`. |
| Checking queries beside commits | Each partition has a timeline of versions, and each bucket one of deletes. An answer must fit a state that was possible during its call. | Keeping readers and writers apart, as `JobPipeline` does: a query of 100 partitions would block their commits, and never race with one. |
| Deletes within a bucket | One at a time, while the 100 buckets run in parallel. | Concurrent ones allow 2^25 digests for one bucket. |
| Limits in a burst | Calls are classed by their scheduled start. | By their end: a call that waits out the burst would count against the recovery. |

The check does not prove that a recursive listing is one snapshot across partitions, only within each. The fault runs' linearizability checker covers that.

The first `--await-converged` listed every region through ListGuard. That imports all 25,000 directories of each table, and had not ended after 40 s on 4 cores.
It now compares all partitions in the bucket, and only the committed ones in the namespace.

`bench directories` writes one file in each task. Without any, a rename would leave the reconciler no store work, and a level backlog would say little.

Both have run only at a few percent of their rates, on 4 cores. There, 80 s of `partitions` at 184 files and 600 listings a second saturated the cores, and no answer was wrong.
It counted 21 rows and 2,900 log bytes per file, imports included. The slower of two recursive listings of a small region took 38 s, and the slower of two globs 8 s.
