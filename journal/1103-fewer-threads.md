# 1103: Fewer threads and wake-ups, without a gain

**Problem.** At full size the nodes wake 35,000 times a second. Entry 1000 had halved a call's cost by keeping it on one thread, so we tried the same elsewhere.
[fewer-threads.patch](../experiments/request-cost/fewer-threads.patch) has the three changes, on 887b6449. **None was kept.**

**Method.** `sweep.py` on 32 AMD EPYC vCPUs that ran nothing else: `production` with 200,000 files in directories of up to 20,000, 5 s lag, and two steps of 12 s after 35 s of warm-up.
Two alternating runs of each build. The first is 887b6449 without entries 1100 to 1102. The second has them, the patch, and the ticks of 1104. The compiler still took 0.4 to 0.8 cores.

| cores, by step | first build | second build |
| --- | --- | --- |
| all threads | 7.27, 7.40, 6.03, 6.05 | 6.62, 6.27, 6.09, 6.53 |
| client loops | 1.94, 2.49, 1.81, 1.74 | 1.97, 1.77, 1.87, 1.92 |
| workers | 1.16, 1.05, 0.85, 0.94 | 0.96, 0.97, 0.87, 1.02 |
| their wake-ups a second | 5,500 to 6,600 | 3,300 to 3,400 |
| peer loops | 0.60, 0.57, 0.53, 0.55 | 0.67, 0.64, 0.62, 0.68 |
| control loop | 0.26, 0.28, 0.25, 0.27 | 0.12, 0.13, 0.12, 0.13 |
| p99 of a first listing of 10 files, ms | 18, 77, 15, 25 | 21, 24, 17, 24 |
| mean pause of a node's collector, ms | 13 to 21 | 14 to 15 |

The host was contended in the first run of the first build.

| change | result |
| --- | --- |
| Short worker tasks run on one thread, and go to the pool after 1 ms. | Two fifths fewer wake-ups, and the same CPU time. |
| Log entries are sent from the peer loop. | The time moved there from the control loop. Entry 1102 can explain the rest. |
| `G1RSetUpdatingPauseTimePercent=40` | Refinement took 2.9 µs a call instead of 3.4 in `CallMix`. Without refinement threads their 5.6 µs went away on a busy machine, but we did not try that at full size, where the pauses could grow. |

**The client loops show no gain from entries 1100 and 1101 here.** These runs' files fit the old slot cache, and the path changes are below the noise. The gain at full size is not measured.

**The p99 at the customer's load** is probably the collectors: a node pauses for 15 ms every 2 s, its readers and those of the other nodes wait if it leads the sequencer, and a loop that is 60 to 70% busy needs twice that time to catch up. We did not test that.
