# 252: The stall at a hot directory's first split

A new directory that is offered 50,000 creates a second loses 0.4 to 2 s of arrivals.

**Hypothesis.** A request's result is logged in its name's shard as of the request id's timestamp, and a client reuses a timestamp for up to 30 s.
So after a split every writer's next create is a two-phase commit through shard 0.

**Attempt.** `experiments/splitting/result-in-new-shard.patch`, which applies to c8fb294, logs the result in the new shard and only reads the old one.
40,000 simulation seeds found nothing against it; the one failure was a fault of the retained tombstones (158).

`bench large-directory --full --workloads creates --create-rate 50000`, alternately, on 32 vCPUs that also ran integration tests:

| | without | with | without | with |
| --- | --- | --- | --- | --- |
| slowest create, ms | 965 | 646 | 1,770 | 2,484 |
| dropped arrivals | 27,286 | 19,012 | 90,242 | 106,487 |

**Result.** The noise exceeds any gain, and the stall remains far above the target of 250 ms, so the two-phase commits are at most a part of it.
The patch stays out. The next step is a timeline of one split: the drain, the copy of the rows, and the retries of the 5,000 writers.
