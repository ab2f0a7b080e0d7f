# 1282: Twelve machines at 90 s of lag

**Questions for separate machines.** Entry 1182 reached the rates of load factor 10 for 25 s, with so few files that most were deleted before their copy. Which load factor holds with the real lag? Do spare nodes (1200) and the fix of starved writes (1240) hold on real machines? And what does a power loss cost?

**Method.** `bench nightly --profile production --existing-cluster` at 1da0d47d, on 12 index machines of 8 vCPUs with 36 partitions, 22 store machines and 14 generators of 4 vCPUs. The runs followed each other on one cluster, whose files stayed. One run each. No answer was wrong.

| N | preloaded files | start | result |
| --- | --- | --- | --- |
| 10 | 30 million, and 36 million imported | all rates at once | **Refused calls** after about 8 s, on every generator. |
| 10 | 20 million more | writes at once, a fifth of the listings | **Refused calls and timeouts** after 15 to 21 s. |
| 5 | 12 million more | all at once | Ran for 200 s. Then **calls to one node timed out.** It had been the busiest, with 1.1 of its 8 cores idle. |
| 3 | 7 million more | all at once | Ran its 5 minutes of warm-up and 3 of measurement, without a dropped call. |

| at N = 3, by generator | measured | required |
| --- | --- | --- |
| index cores | 30.1 | |
| first listing of 10 files, p50 / p99 ms | 18 to 19 / 62 to 74 | p99 100 |
| of 10,000 files, p99 | 84 to 98; **another class missed on 12 of 14 generators** | 100 |
| create, p99 | 207 to 239 | 250 |
| commit, p99 | **106 to 240** | 100 |
| rise of the backlog | **3.4 to 3.7%** | 3% |
| deleted files that had reached their key | 100% | 90% |

The last two runs had no cold listings. No node was ever a spare.

| ten of the index machines at N = 5, in cores of 8 | user | kernel and tunnel | idle | TCP segments/s |
| --- | --- | --- | --- | --- |
| range | 1.6 to 3.5 | 1.9 to 2.9 | 1.1 to 4.2 | 108,000 to 130,000 |

**What stands in the way of 10.** At N = 5 the machines were two thirds busy, and nearly half of that was the kernel and the tunnel. They differ by a factor of two, every node leads the same share, and most calls need several nodes, so the slowest sets the limit.
We did not establish why that node timed out at 200 s. The first copies are verified at about that time.
**Wrong guess:** entry 1182's 41 cores made N = 10 look near. With real copies and deletes, N = 3 already takes 30, and N = 1 took 18 on as many nodes.

A run at N = 4 with 10 s of lag and 600,000 files dropped calls only because its deletes ran out of files. The benchmark counts those with the others, so entry 1182's drops may be of that kind too.

## Power loss and packet loss

Three index machines, one store and two generators ran half the reference load at 10 s of lag, in steps of a minute. A power loss killed a node and dropped its unsynced writes, and it restarted 5 s later.

| ms, on the worse generator | no fault | 5% loss on one node for 45 s | power loss of that node | of the next |
| --- | --- | --- | --- | --- |
| p99 of a first listing of 10 files | 16 | **205** | 163 | 49 |
| longest listing | 81 | 1,065 | 893 | 590 |
| longest create | 229 | 1,373 | 903 | 1,549 |

No call failed or was dropped, and none of 751,000 listings was wrong. The p99 covers the whole minute, so it does not show whether the 3 s target for a lossy node was met later in it.

## Renames against the last release

Entry 1251 found renames five times slower than 0.1.0's published figures. `benchmarks/fsbench` on one machine of 8 vCPUs, one run each, shows that the loss is older than this release. A later run of 21bc6fae on that machine was up to four times slower, so only the direction counts.

| calls a second | 591756b7 | 21bc6fae |
| --- | --- | --- |
| rename a file, 1 / 1,024 callers | 144 / 5,078 | 390 / 7,294 |
| rename a directory | 104 / 2,521 | 286 / 7,621 |
