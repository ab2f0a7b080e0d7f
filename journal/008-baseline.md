# The baseline

Commit 83ee097, tagged `baseline`, is the first on which a fresh clone passed `.ci/run` (13.5 minutes on 8 cores) and `bin/listguard demo`
(3.5 minutes on 2 cores, with the build). Speed work is measured against it.

The run below used its parent, which differs only in tests and an experiment's script. It ran once, on 32 vCPUs of which another cluster
used about nine, so it shows that the cycle works and is not a capacity. To measure a gain, run both commits alternately on an idle machine.

```sh
bin/listguard bench nightly --profile one-machine --files 500000 --warm-up 40s --duration 70s --listing-rate 2000,5000 \
  --create-rate 3000 --delete-rate 3000 --open-rate 2000 --await-converged --set reconciler.temporary-copy-delay-percent=200
```

| figure | 2,000 listings/s | 5,000 listings/s |
| --- | --- | --- |
| p99 of first listings, 10 to 100,000 files | 110, 108, 110, 152, 272 ms | 348, 344, 358, 414, 520 ms |
| p99 of repeated listings | 103, 105, 106, 118, 115 ms | 189, 189, 196, 218, 212 ms |
| p99 of a lookup, a create, a delete | 145, 775, 1,038 ms | 2,734, 758, 1,347 ms |
| index CPU | 11.3 cores | 11.4 cores |
| reconciler backlog at the end of the step | 806,209 | 1,312,515 |
| `conditions_met` | 0 | 0 |

The preload reached 12,389 creates/s. Five directories of 100,000 files were committed, two of them under readers, and two were
deleted. There was no violation, and the bucket converged in 473 s.

The index's CPU did not change with the listing rate, so writes and thread wake-ups dominate it (entry 009). The run is shorter than
one file's path through the reconciler, so it does not show whether the backlog levels off. The one changed setting shortens the wait
for convergence: by default, work under `_temporary` is delayed for 15 minutes.

**A second run**, at 0df8511, asked for 5,000 creates/s and 1,000 listings/s for 160 s while a fault test and the simulation filled the
same machine. It committed three directories of 100,000 files under readers, deleted one, checked 168,486 listings with no violation,
and converged in 479 s. It was overloaded: it reached 3,967 creates/s, dropped 217,875 calls, and listing p99 was 1.7 to 5.1 s.

## Against 68ce7d5

docs/performance.md has three alternating short runs. The baseline was closer than its first figures suggest, because those came from a shared machine and a generator without a fixed heap.
At 5,000 listings/s it meets the latency limits, and misses only by 293 to 507 dropped calls. Judged by latency alone, the highest rate of the median run went from 5,000 to 15,000, in steps of 5,000.
The preload is 1.8 to 2.6 times as fast, and a create's p99 at 5,000 listings/s is a seventh. The comparison includes the changes to the simulator, the generator and the nodes' default heaps.
