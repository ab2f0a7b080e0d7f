# Failed checks before the release

**Simulation.** `bin/simulate 0 60000` failed seeds 37048 and 55738. In both, the last reads got `NOT_FOUND` for a file that had just been listed.
The checker was at fault. Both have the profile `LAG_PAST_BOUND`, which ends right after those reads. `OutcomeResolver` takes a mutation with an unknown
outcome for refused unless a partition has logged its result, and a partition may do that 250 ms after the commit. With two more simulated seconds at the end of
`checkRecovery`, the reads were the same and both seeds passed. An independent review found the client histories identical and the changed test as strict, so it is adopted.
Seeds 0 to 99,999 passed at 68ce7d5.

## `verify membership` at 5d204d1: a starved put

One of 154,942 calls was refused with `OVERLOADED` after 7.3 s. We first placed it near the last change of members, but that was the time of the report. It ran in the first half minute,
on cold JVMs. Ten large batches with its name began while it waited, and they overlapped without a gap.

| option | verdict |
| --- | --- |
| A longer timeout alone | Not built. Batches can arrive for any length of time. |
| Any mutation reserves its names after a second of conflicts | Not built. Writers of one busy name would queue behind each other, at one write per poll of up to 100 ms. |
| A mutation reserves after it has met a reservation | Not built. Its own reservation makes the next writer reserve, so that queue would outlive the batch. |
| **The same, with a shared reservation that stops only younger batches** | Chosen. A mutation that meets no batch sends nothing more. |

Under continuous overlapping batches, 138 of 4,801 puts were refused without it and none with it. Their p99 fell from 7.5 s to at most 0.8 s (entry 095).
The first regression test also passed without the fix, because its later batches were still being parsed when the first one ended.

## `verify membership` at 229309f: three more causes

The next run shared its 8 cores with a build, at a load average of 42. Eight of 132,868 calls failed, and none was wrong.

**A paged listing expired twice.** Each attempt took 4 to 5 s, and a merged directory in it was renamed during each. That was documented, but unnecessary: a renamed directory
keeps its backing prefix, and nothing is copied under that prefix before its import. The listing now requires only that the directory still exists, which it finds by its parent links.
A delete still expires it, but each directory is deleted only once.

**Waiting mutations were refused while the queue advanced.** A batch took about 1.5 s, four waited, and a node refuses after 4 s of conflicts. The client then gave up with half of its time left,
or retried with the lowest priority. A mutation with a reservation now waits for 7 s. The cost is that its hedged copies end after the client's 9 s, so a put behind a longer batch gets
"outcome unknown" and no longer "not applied". Taking the priority from the request id was not built, because a client chooses that id.

At 68ce7d5, three of three runs had no failed call, in 166,694, 149,263 and 153,577 operations. None of them ran beside a build. A machine that is starved enough will still fail calls.

**A removed node's reservations outlived it.** We first attributed every refusal to the queue, and the three passing runs hid that mistake. In the failed run, node 0 stopped at the end of its removal,
and no batch succeeded for the next 10 s, which failed four calls. Only a member could be reported down, so a removed node's leases were left to expire, after the client's timeout.
That is inferred from the logs' times and the code; it was not reproduced. A node that the topology marks as removed is now down too. An unknown node still is not, because it may have just been added.
`ReplicationIT` checks both. One run of `verify membership` with the fix had no failed call in 140,195 operations, but its slowest call took 8.2 s of the 9 allowed.
