# A split under 5,000 writers

## Problem

`verify hot-directory` passed with 200 writers. With 5,000, creates in the new directory timed out after
50 s. Each row is one run of `--full --duration 6s --create-rate 3000 --listing-rate 200` on 8 cores
shared with other work (load average 45 to 75), so the rates say little.

| changes so far | result |
| --- | --- |
| none | Timeout. The directory's admission lane was full. |
| a split's prepares bypass that lane | Timeout. Starvation of the split was the first guess, and not enough. |
| the hedge delay grows with latency | Timeout. The directory had split within 10 s, yet after 30 s its first partition had received 60,000 writes and most others fewer than 2,000. |
| at most 128 foreground two-phase commits per node | 100,000 creates at 2,381 a second. The skew afterwards was 1.06. |

## Cause

A request's result is logged in the shard that its name had at the request id's timestamp. So every
request that is in flight during a split becomes a two-phase commit with the first shard. We infer, from
the write counts and the effect of the limit, that thousands at once outlived the 1.5 s lock timeout,
aborted and were retried. With the limit, they wait before they take locks.

The bypass is kept, because a full lane would refuse the split that relieves it. Its gain alone was not measured.

## Not solved

In the last run, the 10,000 simultaneous Spark tasks still had a call time out after 50 s, with
`OVERLOADED` as its last failure. A refused attempt is planned again from the start, and hedging adds attempts.

At 68ce7d5 those tasks pass. But a new directory that is offered 50,000 creates/s at once still loses 1.0 to 1.7 s of arrivals, in three runs on 32 vCPUs.
No collector pause exceeded 67 ms, and the JVMs had run that rate for 30 s, so we suspect the same two-phase commits. It has not been traced.
