# 236: Latency through Hadoop and the gateway

The first runs of `benchmarks/hadoop-client` on 32 vCPUs. They are single runs of all changes together, with no run of the old build there. The second had 6% steal time.

| ms | run 1 | run 2 | required | change |
| --- | --- | --- | --- | --- |
| first listing of 100,000 files (the library's part) | 35 (15) | 49 (15) | 80 | statuses in parallel |
| repeated listing | **37** (5) | **93** (14) | 20 | the same |
| highest p99 at 5,000 listings/s, on 7.6 client cores | 63 | | 100 | |
| first / repeated glob of 10,000 partitions | 146 / 146 | **212** / 145 | 150 | 256 reads in flight; in run 2, no regular expression |
| their recursive listing | 145 | | 150 | 512 tiny directories ahead |
| three appends of 100,000 files | | **5,262, 2,452, 2,608** | 1,000 | none |
| the listings after them | | **843**, 379, 301 | 500 | none |
| 100,000 files through the gateway, beside another cluster | | **2,402** | 300 | one page ahead |

- Parallel statuses took 250 to 300 ms of CPU for a first listing. Entry 233 measured 104 to 136 ms for one thread, on another machine.
- Most of a repeated listing is the caller's `getName()` and hash.
- Hadoop's `GlobFilter` takes 33 ms of CPU for 10,000 names. We expected that gain from bypassing it, and run 2 shows it only in the repeated glob's CPU time, 127 ms against 161.
- Old and new gateways alternated on one index, at a load average of 30 on 8 cores. Medians for 30,000 files were 328, 228 and 260 ms before, and 207, 182 and 205 ms after.
  Writing and parsing the XML are still in sequence.
- A GET read 1 MiB at a time from the store, and now reads 8 MiB ahead. That is unmeasured. Before, on overloaded cores, 256 MiB in parts took 4.0 times the store's time to get and 2.0 times to put.

## 6,000 writers on 256 file systems

Neither run finished. In the first, calls timed out in a cold JVM, with over half of the samples in native locks. We suspect that thousands of threads loaded
and linked the same classes at once, but did not confirm it. The benchmark now warms up with fewer threads, which avoids that case and does not fix it.

The second was stopped after 75 s, and its top frame was `connect`. Each file system had its own store connections on each of 8 event loops, up to 48,000 in all.
Clients with equal settings now share one pool of at most 2,048. With 8 clients of 24 writers, a JVM had 1,159 sockets before and 773 after. The full size has not run since.
