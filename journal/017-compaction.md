# Compaction (not changed yet)

**Problem.** Compaction took 2.2 of an index node's 5.6 cores in one sample of a preload, and 40% of its CPU in a large import. Each Raft snapshot
flushes a file of a few MB that spans every table, so four of them rewrite the whole base level.

**Method.** `experiments/compaction/variants.patch` selects options by the letters in `VARIANT`. Each row is one node in one run of `bench nightly
--profile one-machine --max-lag 8s --files 3000000`. A timeout ended every run after 245 s, near the end of the reconciliation, so there are no latencies.

| variant | compaction CPU, of about 900 s | size of the rows |
| --- | --- | --- |
| default, on a contended host | 107 s | 441 MiB |
| `d`: no compaction for delete markers | 106 s | 387 MiB |
| `s`: base level of 16 MiB, files of 4 MiB | 93 s | 544 MiB |
| `sp`: and one table per file | 81 s | 559 MiB |
| `spd` | 74 s | 657 MiB |
| `splz`: `sp`, 8 files in level 0, zstd level 1 | 52 s | 630 MiB |

**Wrong guess.** Compactions for delete markers were the suspect, and cost little. `splz` halves the CPU, but its effect on reads is unknown, so the default stays.

**Open.** Linux counted 32 to 38 GB of writes per node in every variant, over 10 kB per file. That points at the log and not at compaction.
An untested guess is that each small synced append dirties a whole large page-cache folio of the padding (entry 031).
