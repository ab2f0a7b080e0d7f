# 1231: Sequential LISTs in adopted tables

**Problem.** The first delete or rename in an adopted directory took 92 to 106 ms against a limit of 100, and Spark's append took 0.5 s against 0.3. With a store that takes 20 ms, each had at least two LISTs in sequence.

## Lookups beside the resolve

A client resolves the parent, which lists it, and then sends the mutation, which lists its names. The resolve now carries those names, and the node sends all LISTs together.

| option | verdict |
| --- | --- |
| **Keep the unfiltered page for the mutation.** | Chosen. It needs the observation rule from the resolve's timestamp (`early-lookup`), and only a node whose own adoption has committed knows that the rule held until then. |
| Adopt the file in the resolve. | The fence of an unlisted delete is written only where the path's first unindexed name is, so it would miss an answer that was filtered before the parent's adoption. It also leaves a rename's destination to be listed. |
| Import a small directory whole in its resolve. | It gains nothing in a large directory. |

`bench existing --full --max-lag 2s --modes adopted --cases calls,large` on 32 vCPUs, three alternating runs:

| ms | 8098f4f6 | 185ad924 |
| --- | --- | --- |
| delete of a file, median of 9 | 98, 96, 102 | 70, 70, 76 |
| rename of a file, median of 9 | 101, 85, 91 | 60, 66, 67 |
| rename of 100,000 objects, one call | 92, 85, 77 | 77, 74, 65 |
| overwrite of 100,000 objects, one call | 111, 77, 91 | **108**, 80, 73 |

The overwrite's parent is resolved already, so it had one LIST and has not changed. It is the first batch that its node plans.

## Job commits

A merge looked each destination up, and its batch then resolved it, which listed it again. It now resolves it at once, and takes 128 directories at a time instead of 64.
`StoreRoundTripTest` counts the sequential LISTs of a commit into 100 unused partitions, under a resolved table.

| | with lookups, 128 at a time | with resolves |
| --- | --- | --- |
| append | 3 | 2 |
| dynamic overwrite | 3 | 1 |

`benchmarks/spark DIRECTORY adopted 800`, one run each, with all processes on 4 cores of a busy machine and `-XX:TieredStopAtLevel=1`. The earlier run was on another day, at 90 s of lag instead of 10.

| s | [before](1133-hedges-of-shared-deletes.md) | after | required |
| --- | --- | --- | --- |
| append | 0.51 | **0.55** | 0.3 |
| dynamic overwrite | 0.38 | 0.22, and **0.39** as the cluster's first job | 0.3 |
| overwrite | 0.04 | 0.05 | 0.3 |

The append has not improved there. Its two LISTs are at most 60 ms, so the rest is the processing of 800 renames by cold processes. A run with the default compiler, beside a simulation on the same cores, took 1.9, 1.0 and 0.1 s. No quiet machine has run it.

**Wrong guess.** That test first divided the elapsed time by the simulator's latency, which is drawn from half to 1.5 times its setting.

## A failed seed

Seed 3000015626 listed a direct write that an adoption had hidden, and these lookups were suspected. `MovedReleaseTest` fails in the same way without them.
A released directory takes its rule along when it is renamed. That rule is keyed by path, so it also lifts the cutoff of the objects that an earlier directory has left at that path. It is a known issue.
