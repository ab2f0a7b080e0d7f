# 1211: Thirteen kinds of pacing in one run

**Problem.** Entry 1210 found that wake-ups cost more than expected, so any thread might gain from waiting. Each gain is 1 to 3% of the index, while two runs of one build differ by 15 to 35%. Entry 1103 had dropped a serial worker queue for that reason.

**Method.** [random-knobs.patch](../experiments/request-cost/random-knobs.patch) sets each knob at random twice a second, alike on all nodes, and logs the CPU time of each pool. Least squares on the differences of consecutive phases give each knob's own gain.
Four runs on 32 AMD EPYC vCPUs gave 276 phases:

```sh
experiments/request-cost/random_knobs.sh OUT 40 --max-lag 5s --imported-files 0 --no-preload-wait --files 200000 --warm-up 25s
```

The Java threads took 6.24 cores on average, without the compiler and the collector. The runs took 6.4 to 8.7 cores in all, and dropped 0, 762, 88 and 1,062 calls, whose kind was not printed. So small a preload can leave deletes without a file.
The standard error is 0.07 for all pools, and 0.03 or less for one. Bursts are not independent, so the true errors are larger: trust only the pool that a knob acts on.

| knob | its pool, cores | all pools | verdict |
| --- | --- | --- | --- |
| Worker tasks are gathered for 2 ms. | **-0.18** of 1.08 | -0.25 | Kept, as `TaskGatherer`. |
| Copies and deletes poll every 10 ms, not 2. | **-0.12** of 0.49 | -0.07 | Kept (1210). |
| Followers apply every 160 ms. | -0.12 of 0.33 | +0.10 | No. The client and peer loops rose by 0.09, probably for reads that a follower could no longer answer. |
| Client loops poll every 2 ms, not 1. | -0.11 of 2.10 | -0.09 | No. Every read would take 2 ms longer for 2%. |
| The log waits 1.5 ms before a sync. | -0.04 of 0.33 | -0.20 | No. It delays each commit twice. |
| Peer loops poll every 1 ms. | -0.04 of 0.56 | -0.22 | No. It delays each timestamp. |
| Bulk loops poll every 3 ms. | -0.02 of 0.13 | -0.14 | No. It delays each large listing. |
| The control loop polls every 1 ms. | none shown | -0.17 | No. |
| Timestamp rounds wait 4 ms, not 2. | -0.01 of 0.21 | -0.12 | No. |
| The sequencer gathers commits without a move for 25 ms. | none shown | -0.10 | No. |
| The audit log syncs once a round. | none shown | -0.04 | It had been kept before this run. |
| All log batches run on one thread. | none shown | +0.09 | No. |
| Operations are forwarded every 16 ms, not 8. | none shown | +0.17 | No. |

With half of the knobs on, the p50 of a small listing was 7 to 9 ms, against 4.5 to 5.7 in earlier runs. The method does not give a knob's own latency. The gatherer adds up to 2 ms to a task on a busy node, and up to 6 ms behind two long ones.
Entry 1103's queue started each task at once, and so saved fewer wake-ups.

`experiments/replication` with the same switches, at 297 entries a second on four cores, took 0.54 cores, or 1.8 ms an entry. Late applying saved 0.035 and gathered syncs 0.022. The knobs that do not act there showed 0.015 or less.

## What stands in the way

The two kept changes gain about 0.3 of 6.2 cores, and the audit log perhaps 0.07. That is 6%, where 20% were needed to be safely below 5 on every machine. The full profile was not run with them.

| pool | cores | what remains |
| --- | --- | --- |
| client loops | 2.10 | sockets and TLS for 30,000 calls a second |
| workers | 1.08 | a flat profile, of which RocksDB's scans are a fifth |
| SOFAJRaft, the log and the control loop | 0.95 | 1.8 ms for each entry. Fewer need fewer partitions or longer batches. |
| the store's client | 0.66 | two HTTP requests for each file |
| peer and bulk loops | 0.69 | timestamps, forwarded operations and entries |
| batches | 0.47 | a flat profile of plans and checks |

**Three times the load gave no figure.** One run on that machine (`--load-factor 3 --files 200000`, on 80c332d5 without the gatherer) ended 9 s after the load began, with a call that timed out. The read path had not been compiled yet, which is the likely cause.
Two runs on 8 vCPUs at a quarter and a third of the load ended in the same way before any knob was switched, and two others there passed.
