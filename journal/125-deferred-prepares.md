# 125: A rename with one append

## Problem

One Hadoop caller renamed at 0.29 to 0.39 times the rate of HDFS. The first guesses were wrong: the call was already one RPC, and its
plan already took no timestamp and read only the source. A lone mkdir took 1.8 ms and a lookup 0.46 ms, so one append cost about 1.3 ms.
A rename waited for two in series, and half the rate of HDFS allows 2.3 ms.

## Options

Only the last was built.

| option | assessment |
| --- | --- |
| One phase when everything is in one partition | Files had it already, but two directories share a partition 1 time in 18. |
| Prepares and a provisional commit record in parallel | The outcome would depend on every participant, so it needs a recovery protocol, a second record and two replies to each prepare. |
| The commit record carries the prepares | The term registry already orders leader changes against commits. No message is added. |

`DeferredPrepares` states the invariant. The sequencer keeps 8 rows for each partition and overwrites them in turn, so nothing has to be
collected. A partition with other work, and a transaction above 4 KiB, log their prepares as before, which keeps bulk data out of the sequencer.

## Gain

One caller renames files between two directories. One run each, on a machine too loaded for timings.

| per rename, all processes | before | after |
| --- | --- | --- |
| appends before the reply | 2 | 1 |
| appends | 5.0 | 1.6 |
| thread wake-ups | 144 | 66 |

On 32 quiet vCPUs, commit 1c1a169 alternated with 3a0f6e4, three runs each. The latter also has the changes of entry 126; they were not timed apart.

| operations per second | before | after |
| --- | --- | --- |
| rename a file, 1 caller | 250, 282, 247 | 396, 483, 376 |
| rename a directory, 1 caller | 311, 299, 303 | 458, 628, 469 |
| rename a file, 1,024 callers | 29,600, 37,400, 31,900 | 33,400, 36,200, 36,100 |
| rename a directory, 1,024 callers | 28,900, 30,300, 29,000 | 28,300, 31,100, 28,400 |

The prediction was 570 file renames a second, as for deletes. The remaining 0.8 ms is not explained.

**Cost.** The first read of a renamed name waits for the append that resolves it. Renaming the same directory back and forth therefore still takes two appends each.

**A failed first version**, which the table of counts shows, postponed only the resolutions of deferred prepares. After one logged prepare, its resolution shared a batch with the
next prepare, which was then logged too, and so on: 37 appends for 45 transactions in the simulation. Postponing every small resolution on a quiet
node gives at most 9, and 1.4 appends per rename.

## Checks

`DeferredPreparesTest` fails when any one of these rules is removed. The simulation at first missed three of them, which now have [races](102-rule-removal.md).

| removed rule | seeds until the simulation fails |
| --- | --- |
| `deferred-once` | 3 |
| `deferred-recovery` | 27 |
| `deferred-logged` | 273 |
| `deferred-term` | it runs out of memory within 250, and reports no violation |
| `deferred-capacity`, `deferred-newest`, `deferred-registration` | over 600 |
