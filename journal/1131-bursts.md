# 1131: What a burst of `partitions` needs

**Method.** One run of e9135f9c on a quiet machine of 32 vCPUs, at a short lag, with a profile of one node. It took 18.0 index cores, 5.5 for the generator and 3.1 for the store, and dropped 53,678 calls.

| p50 / p99 ms | between bursts | in a burst |
| --- | --- | --- |
| first listing of a bucket | 17 / 123 | 196 / 692 |
| delete | 63 / 463 | 528 / 2,982 |
| task commit | 99 / 905 | 1,237 / 4,129 |

The profile is flat: client loops 28%, workers 17%, garbage collection and refinement 8%, peer loops 7.5%, batches 7.4% and applying the log 6.3%. No class of the listings or imports has 1%.

**The three streams of writes dropped calls, and two of them are chains.** An arrival is dropped when 6 s of its base rate are in flight, which is 2 s in a burst.

| stream | why it queues | mean latency in a burst that avoids a drop (computed) |
| --- | --- | --- |
| creates | A mkdir, a resolve, a PUT and a commit; the last file of a task also waits for its rename. | 2 s for all of them |
| deletes | The files of a bucket are deleted in turn, so an arrival waits for 9 calls on average. | 210 ms a call |
| directory changes | Two sequential writers make 60 changes a second. | 41 ms a change, of which a create's PUT takes 20 |

So `no_dropped_calls` needs a burst that does not saturate the machine at all. With 13 cores for the generator and the store, the callers' own work must then fit in about 6 index cores at the base rate.
The last row also leaves no room for a batch delay of 32 or 64 ms. More writers would remove that limit, but each doubles the digests that a listing may have, so the benchmark keeps its two.

## Decisions

| change | why | what lost |
| --- | --- | --- |
| A reconciler's scan is skipped while callers wait for the threads, for at most one scan interval. | At 90 s of lag that is 11 s, about one burst. A staggered scan keeps its phase, so the work returns spread over the next interval. | Pausing each scan until the callers are served: all 18 partitions would resume at once. Permits that follow the threads' delay: they would need tuning on a quiet machine, and could starve the reconciler. |
| A first-use import commits one run of small directories at a time, and yields after it. | A query of 10,000 unused partitions costs about 100 LISTs, and its import 13 core-seconds, in eight concurrent transactions of 3,000 entries. | Importing only at a second use, which changes what the docs promise. |
| The import that precedes the delete of a replaced partition stays. | A listing at an earlier snapshot needs those entries ([501](501-early-delete-of-a-directory.md)). | |

Neither change has been timed by itself. Under a lasting overload, each step of the reconciler can now take one scan interval longer, and the first-use import of a large tree is slower on an idle cluster too.

## The run afterwards

One run of fcf1c9d9, at 90 s of lag, with 1 million files, a short warm-up and the profiler. It has these changes and others. Its machine was slower, so the two runs do not show a gain or a loss of CPU time.
**`partitions` still misses nearly all its conditions.**

| | e9135f9c | fcf1c9d9 |
| --- | --- | --- |
| index cores | 18.0 | 18.2 |
| dropped calls | 53,678 | 35,800: 33,081 deletes, 2,719 directory changes and no create |
| in a burst, p50 ms: listing / delete / task commit | 196 / 528 / 1,237 | 113 / 255 / 578 |
| between bursts, p99 ms: the same | 123 / 463 / 905 | 175 / 328 / 504 |
| p99 of queries of 1,000 / globs of 10,000 directories, ms | | 2,654 / 1,663 |
| store LISTs a second | 2,663 | 1,677 |

The batches keep their delays, because this profile is short of CPU time anyway. So the directory changes would be dropped even on a machine with CPU time to spare.
The import of 1 million files beside the preload took 340 s in that run. How much of that was deferred scans is not known.

**Not changed.** Each file of a task is written by another simulated client, so each needs a resolve: 5,000 of 31,000 calls a second. A real task is one client. Using one would lighten the benchmark.
