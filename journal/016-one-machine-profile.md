# What limits the one-machine profile

**Problem.** Short runs meet the limits at up to 20,000 listings/s. The whole profile met them at 10,000, and failed at 15,000 and 20,000
(docs/performance.md). The failing runs had a later commit, 3 GiB heaps and another collector in the load generator, so they do not rule out a regression.

**The host varies.** One build preloaded the same files in 280 s and in 177 s, half an hour apart. The slow period had the run at 20,000, in which
the simulator left batch deletes unanswered for 30 s.

**The profile is flat.** At 10,000/s no Java method has over 2% of an index node. Of its 3.8 cores, the client loops take 1.5, the peer loops 0.6 and Raft 0.7.

## The load generator

Its digest and its collector each took 14% or more of its CPU at 25,000/s. The digest's multiplications no longer depend on each other; that gain was
within the noise. Each cell is one run of 20 s at 20,000/s, on 1c1a169 and on 9065084.

| collector | p99 of small first listings | client cores |
| --- | --- | --- |
| G1, 10 GiB | 112 and 185 ms | 6.7 and 6.2 |
| Shenandoah, 18 GiB | 52 and 84 ms | 6.7 and 6.3 |
| parallel, 18 GiB (chosen) | 34 and 46 ms | 5.8 and 5.8 |

The choice is doubtful. In the long run at 20,000/s the parallel collector paused for 70 to 90 ms every 11 s, and for about 200 ms once calls had piled up.

## Other single runs of 15 s at 20,000/s

| variant | p99 of small first listings | index cores |
| --- | --- | --- |
| default, three runs | 36, 66 and 86 ms | 12.1 to 13.0 |
| `--tls` | 87 ms | 13.8 |
| `--no-client-cache` | 30 ms | 12.1 |

A following step at only 15,000/s was slower in all three variants, while the store used 3.8 cores and not 2.3. So the reconciler's bursts probably set the p99.

**Wrong guess.** Pinning each process to its own cores was expected to shorten the waits in run queues. Those of an index node rose from 1.3–2.1 to 2.5–4.4 core-seconds per second.

**Unexplained.** One directory took 141,000–144,000 creates/s at 1c1a169 and 109,000–126,000 at 6e13f11, in three alternating runs.
Only the later commit ran the other workloads first, so the comparison has to be repeated.

## Three runs at 10,000/s

A run at 71aa941 met the latency limits but dropped 587 calls. Each changing directory had one sequential writer, which cannot make 20 changes a second
once one takes 50 ms. That is a closed loop in an open-loop benchmark, so it now has two. A separate review found the check of its listings as strict as before.

**A mistake.** To save four minutes, the next three runs did not wait for the preload's copies. All reported `conditions_met 1`, but only 64 to 73% of the
deleted files had reached their natural keys, against 100% with the wait. So they give no key number, and `conditions_met` now includes that share.

**Perhaps a loss.** The simulator got memtables of 256 MiB, to write less. It used 4.0 to 4.3 cores afterwards and 3.8 before, but with more copies to make.

## With the preload copied

| commit | host's steal time in the measurement | p99 of small first listings | p99 of store reads | cause, or change since the row above |
| --- | --- | --- | --- | --- |
| 590f4b7 | 0% | 106 ms | 1.5 s | The generator lacked its JVM options. |
| ae68186 | up to 51% | 795 ms | over 1% dropped | Entry 111's pacing. Another benchmark of ours ran meanwhile, and may have shared the host. |
| 5d204d1 | up to 10% | 309 ms | 475 ms | The store's batched writes (entry 021). |

Three more runs were stopped before their warm-up: two for their hosts' steal time, and one to change the store.

**Not testable.** The scheduler's `SIS_UTIL` feature shortens the search for an idle CPU as load rises, which could explain the idle quarter of a saturated machine.
These machines' kernel refuses changes to it.

**20,000 clients** exceeded the limit of open files of the one generator process, so they are unmeasured.

**Unexplained.** First listings of 100,000 files at 5,000/s had a p99 of 42 to 49 ms in an earlier series, and 390 ms in the one quiet run of ae68186.
The index took less CPU for each, so we suspect the generator's collector. The builds have not been alternated.

## The final series

At 5d204d1 the three runs had a p99 of 309, 34 and 21 ms for small first listings, and kill gaps of 3.3, 1.9 and 1.1 s. docs/performance.md now has the runs of 68ce7d5.
No commit between the two changed this workload's path, so the difference is presumably the host's.
