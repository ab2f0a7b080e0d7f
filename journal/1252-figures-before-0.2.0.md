# Figures of the releases before 0.2.0

The performance page carried these sections until 0.2.0. They were measured before entries were stored in blocks, so they describe other code, and readers took them for current.
The page keeps one line for each that is still the only evidence for a limit. [1251](1251-peers.md) repeats the comparison with the peers.

Unless stated otherwise, the figures are of commit 68ce7d5 with default settings, on one machine with 32 AMD EPYC vCPUs that ran three index nodes, the clients and the store, without TLS.
Every write was synced on a quorum. The store added no latency or throttling. The targets are those of that time.

## Roofline

| distance from the [computed limit](010-roofline.md) | measured | limit | ratio |
| --- | --- | --- | --- |
| index CPU for one more listing and two lookups, on five nodes | 210 µs | 120 µs | 1.7 |
| index CPU for an empty file's create, at the highest rate of an earlier commit | 112 µs | 55 µs | 2.0 |
| one Hadoop caller's lookup | 0.41 ms | 0.2 ms | 2.0 |
| one Hadoop caller's directory rename | 2.2 ms | 0.85 ms | 2.6 |

## Separate machines

Each index node, store process and load generator had a virtual machine of 8 AMD EPYC vCPUs, with TLS to and between the nodes.
**Their network was a user-space tunnel.** It levelled off at 20,000 to 25,000 sent packets a second per machine, where a round trip took 5 to 20 ms, and the
machines' speeds differed by up to a factor of two. Expect lower latency from a data-center network. No answer was wrong. Each p99 is that of the slowest generator.

### Five nodes with 40 million files

One run of `bench nightly --profile full --listing-rate 5000,10000,20000`, with 40.5 million indexed files, four store processes, six generators and 10 minutes at each rate.
**No rate met the limit of 100 ms**, so there is no key number for this profile. The goal is 50,000/s.
The generators' hosts were contended: one machine lost up to 58% of its time to steal, and three others up to 20%.

| listings/s | 5,000 | 10,000 | 20,000 |
| --- | --- | --- | --- |
| p50 / p99 of a first listing of 10 files, ms | 21 / 134 | 57 / 399 | 54 / 373 |
| that p99 for the fastest generator, ms | 121 | 130 | 328 |
| p99 of a first / repeated listing of 100,000 files, ms | 283 / 209 | 717 / 446 | 713 / 489 |
| dropped calls | 23 | 7,386 | 52,506 |
| index cores, of 40 | 17.6 | 19.2 | 20.7 |
| reconciler backlog at the end, from 3.1 million | 4.2 million | 3.5 million | 2.9 million |
| resident memory of an index node | 6.6 GiB | 6.6 GiB | 6.7 GiB |

Each further listing, with its two lookups, took 0.21 ms of index CPU. That extrapolates to 27 cores at 50,000/s.

### A night on nine nodes

One run of `bench night --full`, with three store processes and five generators. Five nodes could not hold this rate over that network.

| 40 million creates and deletes, and 17.4 million listings | result | required |
| --- | --- | --- |
| duration | 58 min | 60 min |
| wrong answers and failed calls | 0 | 0 |
| dropped arrivals, all on one generator | **2,374** | |
| resident memory of the largest node | 5.3 GiB after 6 min, 5.5 halfway and **5.7** at the end | level, at most 8 GiB |
| listing p99 in the first / second / fifth / last tenth | 90 / 52 / 64 / 89 ms | last at most 1.5 times the first |
| slowest lookup / create | **3.4 / 6.2 s** | a gap of 2 s |
| slowest pair of listings, with its pause of 1 s | **9.5 s** | |
| time until no backlog and no tombstone was left | 8.1 min | 15 min |

The sequencer's node was killed at about 1,740 s and restarted 45 s later. The p99 was 213 ms in that tenth and 76 ms in the next.
The night has no warm-up, so the first tenth includes the first listings of new processes. The last tenth's p99 is 1.7 times the second's.

![Throughput, latency, backlog, memory and disk during the night](1252-night.png)

### From three nodes to nine

| ten generators, at earlier commits | 3 nodes | 9 nodes | ratio | required |
| --- | --- | --- | --- | --- |
| empty files created a second in one directory, three runs at 4b05b96 | 25,000–46,000 | 94,000–124,000 | at least 2.0 | 2 |
| the same with 1,667 writers per node, one run on three nodes | 57,000 | as above | **1.6–2.2** | 2 |
| listings/s with a median of at most 100 ms, one run | 20,000 | 50,000 | 2.5 | 2 |
| their highest p99 of any size | 1.1 s | 1.5 s | | |

Creates are `bench large-directory --full --workloads creates --writers 15000 --create-rate 400000`. Listings are `bench nightly --profile tuning
--create-rate 100 --delete-rate 10 --open-rate 100`, for 20 s at each rate, in steps of 5,000 and of 10,000 a second.
With 15,000 writers on three nodes the tunnel lost packets, and calls took up to 16 s, so the second row is the fairer ratio.
Only the creates were measured with batched peer requests.

## Large directories

Three runs on directories of 100,000 files:

```sh
bin/listguard bench large-directory --full --warm-up 8s --duration 8s --first-listing-rate 500,5000 --repeated-listing-rate 5000 --create-rate 10000,50000,200000
```

| | run 1 | run 2 | run 3 | required | goal |
| --- | --- | --- | --- | --- | --- |
| time that the vCPUs waited for the host, against their running time | 10% | 47% | 14% | | |
| p99 of first listings at 500 a second, ms | 31 | 25 | 32 | 500 | |
| the same at 5,000 a second | 110, with 0.75 ms of index CPU each | reached 2,800/s | reached 3,700/s | | 500 |
| p99 of repeated listings at 5,000 a second, ms | 13 | **574** | 29 | 100 | |
| 2,000 new readers have listed after a commit, s | 0.34–0.88 | 0.36–0.86 | 0.42–1.01 | 5 | 1 |
| the same on newly started nodes, s | 1.3 | 1.8 | 1.2 | 5 | 1 |
| p99 of commits under readers, ms | 13 | **95** | 12 | 50 | 10 |
| p99 of 10,000 creates a second of empty files in one directory, by 5,000 writers, ms | 22 | 435 | 54 | | |
| creates/s reached in the next 8 s, with 50,000 offered | **42,800** | **42,700** | **45,100** | 50,000 | |
| creates/s reached in the 8 s after that, with 200,000 offered | **26,500** | 99,400 | 121,800 | 50,000 | 120,000 |

The reconciler copies the earlier workloads' files meanwhile. Alone (`--workloads creates`), and for 20 s at each rate, **one directory took 110,000 to 127,000 creates/s** in three runs.

A new directory that is offered 50,000 creates/s stalls at its [first split](252-first-split.md). Since that was shortened, the slowest create has taken **0.37 to 0.80 s**
in nine directories, and 1 to 8% of 4 s of arrivals were dropped. The target is 250 ms and none.

```sh
bin/listguard bench large-directory --full --workloads creates --create-rate 50000,50001,50002,200000 --duration 4s --warm-up 10s
```

## Large index

One run of an earlier commit, with three index nodes and the store on one machine: 8 AMD EPYC vCPUs, 31 GiB and one disk, with 2 GiB heaps. Other work shared
the machine, and the first 8 of the import's 31 minutes had only 6 cores. No answer was wrong, and the replicas' checksums agreed.

```sh
bin/listguard bench large-index --entries 100000000 --max-lag 10s --timeout 1h
```

| 100 million entries | result |
| --- | --- |
| disk per entry and replica | 76 bytes, and 540 MB of Raft log per node |
| import | 53,000 entries/s, and 71,000 from 51 to 96 million entries; 110 µs of CPU per entry over the three nodes |
| other calls during the import, which used all the CPU | lookups p50 12 ms, p99 258 ms; creates p50 61 ms, p99 447 ms |
| peak resident memory of a node during the import | 4.9 GiB |
| restart after `kill -9` | serves after 3.2 s, caught up after 3.9 s |
| start of all nodes, with their files evicted from the page cache | 5.4 s |
| rebuild from an empty disk | serves through its peers after 2.2 s, caught up after 59 s |
| cold lookup, 8 at a time | p50 6.0 ms, p99 58 ms |
| cold listing of 1,000 / 10,000 / 100,000 files | 34 / 58 / 158 ms |

That run predates the present compaction options. With them, 30 million entries on 8 idle vCPUs took 56 bytes each and were imported at 66,000/s.
A killed node served after 2.0 s, and an emptied one had caught up after 17 s.

With [sorted runs](302-import-runs.md), one import of 10 million entries on 32 vCPUs ran at **281,000/s**, while 5,000 listings/s had a p99 of **129 ms**.
The targets are 500,000/s and 100 ms.

```sh
bin/listguard bench large-index --import-only --entries 10000000 --lookups 20 --max-lag 1s --listing-rate 5000 \
  --set reconciler.max-import-scans=64 --set reconciler.max-import-entries=32000
```

The generated names of a directory share one UUID, as the files of one Spark job do. Names with more random bytes take more space.

## Scale scenarios

One run each of `bin/listguard verify SCENARIO --full` on an earlier release, which deleted objects in batches, at 90 s lag and with no violation. **Cluster and clients shared 8 vCPUs.**
[scale-scenarios.md](../docs/internals/scale-scenarios.md) describes each.

| scenario | result |
| --- | --- |
| `hot-directory` | 5,000 writers created 10,000 files/s in one directory, and the busiest partition took 1.01 times the mean. Listings elsewhere had a p99 of 225 ms, against 141 ms with the writes spread out and 3.2 ms when idle. That ratio is **1.6**; the target is no slowdown. |
| `existing-bucket` | Renaming a store-only directory took 35 ms and 4 index writes, for 100,000 files as for 10. The first merged listing of 100,000 files took 2.2 s. |
| `interrupted-rename` | 739,625 listings and 964,583 reads were right. The bucket converged in 612 s. |
| `pruning`, authoritative | 14,434 tombstones pruned a second, after clients deleted 12,905 a second, with 0.002 LISTs and HEADs each. A file's whole life took 2.007 store requests. A listing took 2.7 ms after a million deletes, and 5.3 ms before them. |
| `pruning`, merged | **2,872 pruned a second**, after clients deleted 2,883 a second. Each delete and its tombstone took 3.0 LISTs and HEADs, or 4.1 with readers. |

On 32 vCPUs, earlier commits pruned 26,553 and 7,871 a second, of the required 14,000, and listings beside the hot directory had a p99 of 3.8 ms against 3.1.

The `alarm` and `faults` phases of `pruning` pass too. At an earlier commit, `faults` also passed with its 1,000 writers and the whole cluster on 2 cores, at 3 s of lag.
Mutations then queue for 3 s on average and for up to 36 s, and a few end as `OVERLOADED`.

## Peers

`benchmarks/compare DIRECTORY` runs one Hadoop benchmark on ListGuard and on each peer in turn, with 1 to 1,024 callers.

| system | an acknowledged write is |
| --- | --- |
| ListGuard | synced on 2 of 3 replicas |
| HDFS | synced on 2 of 3 JournalNodes; there is one NameNode and no DataNode |
| JuiceFS | synced by one Redis server |
| S3Guard | in a map in the client's heap, so its reads are no baseline for a service |

Rates are operations per second, the median of three runs in which the first three systems alternated. S3Guard ran once, earlier,
on the same type of machine. The ratio is to the better of HDFS and JuiceFS, as a range over the runs. **Bold** ratios miss their target in
some run: 50 for the cursor, 5 for large listings, otherwise 2, and 0.5 for one caller.

| at the best caller count | ListGuard | HDFS | JuiceFS | S3Guard | ratio |
| --- | --- | --- | --- | --- | --- |
| list 10,000 files, Java cursor | 27,900 | 247 | 150 | 596 | 104–115 |
| list 10,000 files | 2,320 | 247 | 150 | 596 | 8.0–9.9 |
| list 100 files | 183,900 | 24,700 | 12,000 | 47,400 | 6.7–7.5 |
| `getFileStatus` | 292,500 | 157,700 | 50,100 | 379,300 | **1.8–2.0** |
| create in one directory | 55,700 | 5,596 | 666 | 6,661 | 9.6–11 |
| create in 256 directories | 52,000 | 7,175 | 12,400 | 5,942 | 3.6–4.7 |
| rename a file | 37,200 | 13,600 | 478 | 2,483 | 2.5–3.3 |
| delete a file | 60,500 | 17,000 | 489 | 523 | 3.4–3.8 |
| make a directory | 61,600 | 16,200 | 597 | 8,045 | 3.6–4.0 |
| rename a directory | 36,000 | 13,800 | 437 | not run | 2.1–3.0 |

| one caller | ListGuard | HDFS | JuiceFS | S3Guard | ratio |
| --- | --- | --- | --- | --- | --- |
| list 10,000 files, Java cursor | 698 | 12 | 11 | 27 | 53–57 |
| list 10,000 files | 106 | 12 | 11 | 27 | 7.1–8.7 |
| list 100 files | 2,127 | 1,017 | 552 | 3,796 | 1.8–2.6 |
| `getFileStatus` | 2,440 | 3,776 | 3,510 | 149,400 | 0.60–0.76 |
| create in one directory | 548 | 291 | 663 | 165 | 0.72–0.84 |
| rename a file | 533 | 849 | 478 | 71 | 0.54–0.69 |
| delete a file | 561 | 877 | 462 | 154 | 0.64–0.69 |
| make a directory | 638 | 915 | 563 | 259 | 0.63–0.87 |
| rename a directory | 453 | 944 | 421 | not run | **0.37–0.58** |
| rename a directory of 10,000 files | 359 | 485 | 445 | 0.05 | 0.69–0.76 |
| delete a directory of 10,000 files | 371 | 135 | 2.6 | 0.09 | 1.9–3.7 |

## Spark, large files and interfaces

Unless stated otherwise, each figure is from one run of an earlier commit, on 8 cores that were shared with other work, at a load average of 20 to 80. An idle machine is faster.

### Job commits

`benchmarks/spark DIRECTORY atomic|stock FILE_COUNT` prints the commit times that Spark 3.5 logs, for 100 partitions at 90 s lag.

These four ran on a 32-vCPU machine beside other tests, which slows the stock committer's sequential calls most.

| committer | 100,000 files |
| --- | --- |
| stock v1, new output | 892 s |
| atomic, new output | 0.097 s |
| atomic, overwrite | 0.047 s |
| atomic, append to existing partitions | 3.8 s |

An append renames each file. Through the Java client, two batches of 100,000 renames took 6.6 and 7.3 s, and listing their
100 directories straight afterwards took 5 s more.

On plain S3A 3.3.4 over the same store (`benchmarks/spark DIRECTORY s3a`), the example job fails in its first write with `RemoteFileChangedException`.

### A 6 GiB file

`mvn verify -P large-file` writes, renames, reconciles and reads it with a 256 MiB heap at 2 s lag. Convergence takes over 6 minutes.

| MiB/s | ListGuard | the store directly |
| --- | --- | --- |
| write | 192 | 179 |
| read | 442 | 440 |

### Interfaces

`benchmarks/interfaces DIRECTORY` times one caller on files of 1 KiB. These are three runs at 68ce7d5, on 8 otherwise idle cores.
Each command starts a JVM, and the gateway returns 1,000 keys a page.

| mean milliseconds | directory | Java | Hadoop | gateway | command |
| --- | --- | --- | --- | --- | --- |
| lookup | 100 files | 1.0–1.4 | 0.9–1.3 | 3.7–6.0 | 1,167–1,246 |
| lookup | 100,000 files | 0.6–0.9 | 0.6–0.8 | 1.4–2.1 | 1,095–1,203 |
| listing | 100 files | 0.8–1.1 | 0.8–1.1 | 7.2–7.7 | 1,006–1,042 |
| listing | 100,000 files | 18–21 | 158–183 | 1,129–1,309 | 1,115–1,307 |
| read | 100 files | 1.9–3.0 | 2.2–3.4 | 4.3–5.1 | 1,201–1,255 |
| read | 100,000 files | 1.2–1.7 | 1.5–1.8 | 2.1–3.2 | 1,219–1,261 |
| create | 100 files | 7.3–8.8 | 8.0–10 | 9.4–10 | 1,290–1,471 |
| create | 100,000 files | 4.5–5.0 | 6.0–6.6 | 5.2–6.6 | 1,269–1,390 |
| recursive listing | 10,000 directories of one file | 210–919 | 214–3,075 | 414–2,216 | 1,240–2,756 |
| recursive listing | a binary tree with 2,048 leaves | 122–161 | 130–149 | 157–202 | 892–1,254 |
| recursive listing | 10,000 long non-ASCII names | 24–26 | 174–186 | 239–371 | 1,040–1,187 |
| `globStatus` | 10,000 directories of one file | | 386–1,164 | | |
| `globStatus` | a binary tree with 2,048 leaves | | 122–183 | | |
| `globStatus` | 10,000 long non-ASCII names | | 382–471 | | |
