# 250: Where the index's CPU goes

The customer's load takes 13 to 15 index cores, and the target is 5. The published roofline explained about 2.5 of them.

**Method.** One machine with 32 AMD EPYC vCPUs runs three index nodes, the clients and the store. Unless stated otherwise a figure is from one run of
`bench nightly --profile one-machine --max-lag 2s` with a short warm-up, at 5,000 listings/s. Such runs differ by about 10%, so smaller differences mean nothing.

## By thread and by load, at c5a2355

| threads | cores, three nodes |
| --- | --- |
| client event loops | 4.2 |
| workers, which run the reconciler | 2.6 |
| peer event loops | 2.0 |
| applying entries | 1.15 |
| the log | 0.9 |
| compaction | 0.55 |
| not attributed here | 3.4 |
| total | 14.8 |

| load | index cores |
| --- | --- |
| all | 14.8 |
| without writes | 6.9 |
| without reads | 12.5 |
| all, at 90 s lag and full length | 13.2 |

Either half alone costs far more than it saves when it is removed: 6.9 + 12.5 is 4.6 cores more than the whole. That part is the price of being awake.
The nodes wake a thread about 70,000 times a second, and a wake-up costs 35 to 60 µs on this machine, cache misses included. That is 2.5 to 4.2 cores.
It also explains why the cores barely rise from 5,000 to 15,000 listings/s: more requests share each wake-up.

## One file's life

`experiments/reconciler-cost/run.sh`, on a simulated cluster in one thread, with warm caches and no sockets or RocksDB:

| step | CPU, µs | row writes | point reads | store requests |
| --- | --- | --- | --- | --- |
| create | 114 | 5.5 | 5.3 | 1 |
| copy | 164 | 4.2 | 7.6 | 1 |
| delete | 50 | 4.1 | 2.0 | 0 |
| delete of the object, and prune | 87 | 4.1 | 3.1 | 1 |
| total | 415 | 17.8 | 18.0 | 3 |

We took that for 2.1 cores of logic at 5,000 files a second, but more than half of it is the harness (281). With the fixes of 155 to 192, RocksDB takes about 3.4 more: compaction 1.4, point reads 1.2 and applying 0.9.
So those rows and that logic alone nearly reach the target of 5 cores, before any message is sent.

## What was tried

| build | index cores | p99 at 15,000/s, ms | fate |
| --- | --- | --- | --- |
| c5a2355 | 14.8 | | |
| with the fixes of 155 to 192 | 15.7 | 104 | The product. Each deleted file has its own DELETE and a retained tombstone. |
| sealed directories (251) | 15.7 | 360 | experiments |
| the same, with fewer threads and larger write batches | 14.1 | 217 | Not kept: it trades latency for CPU. |
| own Raft core (220) | 14.6 | 262 | experiments |
| the same, with the log synced by its thread | 13.6 | 139 | experiments |

With TLS, a store that takes 20 ms and 5 ms between nodes, the product took 12.9 cores.

**Wrong guess:** that reads were the larger half, because most requests are reads. Removing all of them saves 2.3 cores.

## All samples, at 8ce2ca1

A CPU profile with kernel stacks, of 20 s at 5,000 listings/s, attributes the rest. Cores are summed over three nodes.

| threads | cores | of which RocksDB | sockets | waiting and waking |
| --- | --- | --- | --- | --- |
| client loops | 3.95 | 0.29 | 0.97 | 0.44 |
| workers | 2.96 | 1.20 | | 0.26 |
| peer loops | 1.90 | 0.43 | 0.43 | 0.33 |
| applying entries | 1.22 | 0.97 | | 0.17 |
| compaction and flushes | 1.19 | 1.19 | | |
| the log, with 0.38 in writes and syncs, and SOFAJRaft's other queues | 1.12 | | | 0.48 |
| the store client | 0.99 | | 0.25 | 0.10 |
| timestamps, Raft sends, pings and large peer requests | 0.84 | | 0.19 | 0.33 |
| the compiler and the collector | 0.59 | | | |
| timers and the audit log | 0.24 | | | 0.14 |
| all others | 0.84 | | | |
| total | 15.84 | 4.42 | 1.85 | 2.34 |

The named rows are 95% of the total. The nodes sent each other 19,700 shard reads, 6,500 writes, 4,900 row reads, 2,400 appends and 1,600 timestamp and term requests a second.

**The profile is flat.** The three changes that followed (253, 254, 256) each removed a fifth to five sixths of one kind of message, and each gained 5% or less.

## After those changes

With 253, 254 and the reconciler's ranges (281), the whole profile took **13.3 cores at 5,000 listings/s, against 13.2 at c5a2355**, in one run each on different machines.
So together they have at most paid for the fixes of 155 to 192. At 15,000/s it took 14.4. The store's share grows during a run, from 3.4 to 4.7 cores, and at 20,000/s its reads had a p99 of 620 ms.

## What is not done

Opens, deletes and the reconciler were not switched off one by one, and system calls were not counted.
