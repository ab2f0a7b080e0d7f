# Pacing the reconciliation of one directory

**Problem.** With the preload copied, the one-machine profile missed its limits at 10,000 listings/s: p99 was 99 to 159 ms, and 1.5 s for store reads.
The machine was saturated. Half of all files arrive as one directory of 100,000 every 40 s, which a node copied or purged as fast as it could.
That run also lacked the generator's documented JVM options, by mistake.

| option | result |
| --- | --- |
| 32 store requests in flight, not 512 | In two short runs the p99 of reads was 64 and 128 ms, against 97. Only 30% of deleted files had been copied, against 79%. A store with 100 ms of latency would get 320 copies/s. |
| A limit that follows the store's latency | Not built. The bursts also take the index's CPU, which it would not see. |
| 3,500 files/s for each directory (chosen) | That is the write rate that S3 documents for one prefix, so a faster copy can be throttled there anyway. |

The later steps of a file are due at fixed delays after its copy or release, so they are spread too.

**Cost.** A directory of 100,000 files takes 29 s to copy, even on a faster store. Clients of ListGuard do not wait for that.

**Gain.** It was not measured apart from the store's batched writes (entry 021). With both, store reads had a p99 of 28 and 50 ms on a quiet host, and the backlog was 3.1 million, not 4.6.
