# 252: The stall at a hot directory's first split

A new directory that was offered 50,000 creates a second stalled for 1 to 3 s.

## Causes

1. A request's result was logged in its name's shard as of the request id's timestamp, and a client reuses a timestamp for up to 30 s.
   So after a split every writer's next create was a two-phase commit through shard 0.
2. While the split held its lock, each of 5,000 writers was refused and retried, with a timestamp and a row read each time. Every step of the split waited for a batch of such refusals.

Both are from reading the code. No timeline of a split was recorded.

## First attempt: no gain

It logged the result in the new shard, after reading the old shard's result and horizon. The slowest create took 646 and 2,484 ms, against 965 and 1,770 without it, on a machine that also ran tests.
That read had two rows, so it took the route of scans, through the worker pools of both nodes. And it left the second cause.

## Kept

The old shard is asked for one row, and its leader checks the horizon. A write that a split refuses waits at the leader until the split ends, and is then refused once, with the new layout.

`bench large-directory --full --workloads creates --create-rate 50000,50001,50002,200000 --duration 4s --warm-up 10s` on 32 vCPUs, three alternating runs.
Each rate fills a new directory. The second build also has the changes of 253 and 254.

| | before | after |
| --- | --- | --- |
| slowest create in the first directory, ms | 2,955 to 3,330 | 591 to 795 |
| in the second and third | 988 to 1,551 | 372 to 595 |
| dropped arrivals of 200,000, first directory | 126,000 to 138,000 | 12,000 to 15,800 |
| in the second and third | 24,500 to 54,500 | 1,600 to 7,800 |
| median in the second and third, ms | 15 to 17 | 25 to 26 |
| creates/s with 200,000 offered | 90,000 to 115,000 | 101,000 to 129,000 |

By itself, in one run each and for a third directory, this change took the slowest create from 425 to 320 ms. So **the pacing rule (254) is the larger part of the gain**, which we had not expected.

The target of 250 ms with no dropped arrival is missed. At this rate 5,000 writers are all waiting after 100 ms, and a split takes about ten sequential appends.
