# 050: Client retries and failover

## Problem

The loss or pause of one node must fail no call and delay it by at most 2 s. Without a quorum a call must fail within
10 s, and must say "not applied" only if that is certain.

## Options

1. **A timeout for each attempt, then the next node.** A 1 s timeout abandons every healthy request that needs longer, and
   each abandoned attempt makes a later refusal "outcome unknown". Not built.
2. **Heartbeats alone.** The RPC layer detects a dead or paused node. It does not detect a node that answers pings but is
   cut off from its peers, which holds a request until its own timeout.
3. **Hedging (chosen).** After 1 s the same bytes also go to the next node, and the first attempt stays open. The first
   result wins, and "not applied" waits until every attempt was refused. The cost is at most one copy of a slow request on
   each node.

## Details that were wrong at first

- Retrying until the deadline made the last attempt time out whenever a node without a quorum takes seconds to refuse,
  so a series of clear refusals ended as "outcome unknown". No attempt now starts with less time than a refusal took.
- Batches were hedged too, after 1 s plus 0.5 ms a path. With 8 concurrent task commits of 1,000 renames on a saturated
  machine, a commit timed out in both of two runs. Copies of one batch request the same locks on many partitions without
  waiting, so they can abort each other repeatedly; we inferred this cause from the code and did not trace it. A batch now
  has one attempt at a time.
- Renewing one upload lease for a client's lifetime would keep its abandoned objects for as long. Uploads take a new
  lease after a third of its duration, and only an unfinished upload renews.

`RetryTest` runs 3,000 seeded fault schedules on simulated time and compares each reported outcome with the number of times
that the mutation was applied, including by requests that arrive after the call has ended.
