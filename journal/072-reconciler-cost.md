# 072. The cost of a file's life

**Problem.** With 5,000 creates/s and 5,000 deletes/s on 32 vCPUs, the reconciler copied 2,000 files a second and its backlog grew.

**Method.** Timings on the loaded development machine were useless: five minutes into a run, 48% of an index node's samples were
still in the JIT compiler. `experiments/reconciler-cost` therefore counts work on a simulated cluster with 18 partitions and 90 s of lag.
200,000 files in the nightly mix are created, committed and copied. Half are then deleted singly and half recursively.

## Roofline

| step | row writes that the rules need | store requests |
| --- | --- | --- |
| create | 5: entry, history, request, ownership, task | 1 PUT |
| claim | 2: task, ownership of the natural key | 1 COPY |
| switch, staging delete | 2: entry, ownership | 0.001 DELETE |
| file delete and prune | 11: entry, tombstone twice, history twice, request, release twice, task twice, ownership | 0.001 DELETE |
| or recursive delete | 3: entry, history, ownership | 0.001 DELETE |

That is 16 writes on average, and each key must be listed twice: to verify the copy, and to check its ETag before the delete.
At 1 to 2 µs for each write and replica (entry 033), applying them takes 50 to 100 µs, or half a core at 5,000 files/s.

## Results

Counts are per file. CPU is the simulation's one thread during the copy and prune phases, store included, from one run each.

| cumulative change | row writes | point reads | scanned rows | listed keys | CPU µs |
| --- | --- | --- | --- | --- | --- |
| before | 28.0 | 30.7 | 52.1 | 5.5 | 524 |
| 1. one row for sibling claims or releases; 2. buffered merge of partitions | 19.0 | 23.4 | 30.5 | 5.3 | 406 |
| 3. copies start from the walk; 4. range check for ownership; 5. partial scans | 18.0 | 18.4 | 10.7 | 5.4 | 310 |
| 6. unrecorded switch; 7. paced sweep; a cache of shard headers | 16.8 | 17.0 | 11.0 | 4.7 | 235 |

Changes in one row were measured together. They affect different counters, so the shares below follow from the code.
Those two phases send 0.18 requests between nodes per file, half of them idle probes, and 0.13 timestamp rounds, nearly all idle ones.

1. The ownership row already makes a claim exclusive, so up to 256 copies or 1,000 deletes share one claim row. If their outcomes
   differ, the unfinished ones get rows of their own. This saves nine writes. `explain` now scans for a key's claim.
2. A page ended at the first partition that filled its limit, and the other 17 answers were discarded and read again.
3. The walk after a rename rewrote each task, for another scan to find. Claiming directly saves one write and two reads.
4. One empty range replaces a point read per key before a copy, and four per tombstone: three reads.
5. A large queue remembers the earliest due time of each page, and is read in full only every half lag bound. This saves most of the 20 scanned rows.
6. A switch changes nothing that a listing shows, so it writes no history and leaves cached listings valid. It saves one write.
   Directories from the store are exempt: a merged listing would take a later create, once switched, for an adoption.
7. The sweep listed every staging object about three times. The saving, 0.7 keys here, grows with the load.

**Permits.** A batch held one permit per file through its claim's commit and until its slowest copy ended. Four small files now share
a permit and are copied in sequence. Its own gain was not measured.

**Pruning.** Each page of tombstones checked whether its directory was empty, which stepped over every delete marker in it.
A check now covers all earlier changes. With that and changes 1 to 5, one full-size run on 32 vCPUs pruned 26,553 tombstones a second,
while clients deleted 28,823.

## Not built

| option | why not |
| --- | --- |
| Claims in the slot's partition, to avoid two-phase commits | In batches there are only 0.02 remote prepares per file. |
| Queues ordered by time | They scatter siblings, and a task is overwritten by key. |
| Acknowledgements kept in memory | The node that copies is often not the one that verifies. |
| A switch before the claim has settled | It saves 46 s, but a late duplicate of the copy would then have no claim. |

**Open.** A staging key's ownership row is sought in all 18 partitions if its file was renamed singly or moved by a split.
That is about 1.3 reads per file in this mix, and 18 for a committer that renames every file.
