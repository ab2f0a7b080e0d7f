# 056: Trees, globs and bulk deletes

We timed the remaining features on new shapes: 10,000 small directories, a binary tree, and long non-ASCII names.
The 8 cores had a load average of 20 to 125, and the reconciler was often busy. Times are from single runs of the whole old
and new builds, and one operation varied by a factor of 10. Only the counts and the simulated times isolate one change.

| gap | change | before | after |
| --- | --- | --- | --- |
| Each concurrent put created every missing ancestor itself. | A client's calls wait for one creation, then resolve again. | 483 of 512 puts into a new binary tree failed, and 511 of 3,000 into one new directory. | None failed, in two runs. |
| | Requests for 100 puts under 3 missing directories, simulated | 1,097 | 305 |
| Each key of a DeleteObjects tried to delete its parent. | Each parent is tried once, deepest first, 64 at a time. | 12.7 ms per key in one directory; 13 and 16 ms with two keys per directory | 2.5 and 4.1 ms; 8 and 13 ms |
| Hadoop's `globStatus` reads one directory at a time. | Our own reads 64 at a time. A test compares the two. | 30 and 44 s for 10,000 directories | 7.3 and 4.5 s; 3.3 and 3.6 s when repeated |
| A recursive listing opened only siblings ahead. | It opens the next 32 known directories in traversal order. | Simulated: 233 ms for 100 chains of 3 directories; over 500 ms for a binary tree of 510 | 40 ms; 62 ms |
| The refused delete of a non-empty split directory scanned 18 shards twice. The gateway sends one after each DeleteObject. | One shard is asked first. | 23 to 35 ms | 13 to 103 ms: no gain was measurable. Kept for the 2 scans instead of 36. |

One old DeleteObjects run reported success and left its emptied top directory, presumably because a parent's delete timed out.
Entry 155 fixes that. Clients in separate processes still contend for a missing parent.

## Measured and left

**Gateway pages.** 100,000 keys are 26 MB of XML. A client that does not parse them waited 1.1 to 1.3 s in all, and 5.6 ms for the fastest pages.
The gateway used 0.4 to 0.6 CPU seconds, two thirds of its Java time to write XML. Our S3 client used 0.5 to 0.8, and boto3 3.4 for only
20,000 long keys. We had suspected the index, but the earlier 6 s did not recur with a delimiter, on unchanged code.

**Two kinds of paging were quadratic**, by reading the code; neither was timed.

- Each ListObjects v1 page reads a merged directory in full. Reading only a range of the store is unsound without more probes:
  the marker `a_$folder$` makes `a` a directory, and can be many pages after `a/`. Entry 155 times and fixes it.
- Each scan undoes all of the directory's writes since the snapshot. A client that deletes each page therefore causes about
  n²/16,384 history reads, or 6 per file at 100,000 files. Avoiding them needs history that is indexed by name.

**The stock committer.** Its merge, replayed on 1,000 files, made 1,010 lookups and 102 listings, and the nodes counted exactly those.
A rename is one request too, plus one resolve per new directory. There was no round trip to remove: the 892 s are about 220,000 sequential calls.

**Large batches.** A reader waits until the partition has applied every chunk of a committed batch. Applying only one directory's
chunks would not help a caller that lists them all. At a load average near 100, with the reconciler copying the same files, 100,000 renames
took 18 s and the listings after them 17 s. Renaming them back then timed out after 114 s as "outcome unknown", and the destination was empty.
The last section has the causes.

**Others.** `listLocatedStatus` of 100,000 files took 68 to 133 ms, against 58 to 79 ms for `listStatus`. `du` and `getContentSummary` are one
recursive listing. `put` and `get` of 2,000 small files took 30 and 9 s, and then 11 and 7 s with `--parallelism 64` on warmer nodes.
The default stays 16, because each upload buffers its parts.

## Why a large batch can time out

We repeated the 100,000 renames between 100 pairs of directories, on a local cluster with 8 cores, and logged each attempt. Each figure is from one run.

| lag bound | the reconciler, when the second batch starts | result |
| --- | --- | --- |
| 2 s | copies and switches the files | applied after 23.5 s |
| 90 s | copies the files, 91 s after the first batch | applied after 9.1 s, at the first attempt |
| 90 s | switches the entries to their copies, 229 s after the first batch | applied after 27.9 s, at attempt 13 |
| 2 s | as in the first row, with all servers on one core | not applied within the client's timeout of 109 s |

With a lag bound of 90 s, the first batch met no reconciler work and took 4.6 s.

**Switches starve the batch.** A batch requires the version of every source slot, and a switch changes that version. One switch between an attempt's reads and its
prepares aborts it, and the retry has no priority. We had suspected the copies, but they change no version. This is no livelock: the reconciler progresses, and the
batch commits when the switches of its files end. It fails if they outlast its timeout.

**On overloaded nodes, copies of the request abort each other.** On one core, three copies ran at once, two of them on one node. Each took about 40 s to plan, and all five
commit attempts met a locked name. Presumably the client had resent the request after missed heartbeats; a node neither joins nor cancels an earlier copy.
The lock holders were not logged. This resembles the timeout at load 100, which had no such log.

In a trial, a partition refused background slot updates from the abort of a large transaction until its commit, for at most 30 s after each abort.
The third row then took 5.8 s and 2 attempts, and the fourth still ended as "outcome unknown". The refusal also delays the reconciliation of unrelated directories.

That trial is `experiments/ordering/large-batch-priority.patch`. Both faults were later fixed by reservations (journal/150), and journal/151 measures the deletes during paging.
