# 970: A load factor, and costs per file

**Problem.** The key number raises only the reads. Writes took 8.3 of the index's 12.5 cores (900), and no option raised the whole load. Runs differ
by 10%, which had hidden each earlier gain on the write path, and rows and log bytes could be counted only by parsing log segments afterwards.

| question | choice | what lost |
| --- | --- | --- |
| Does the factor multiply the imported files? | Yes, like the written ones. | Keeping 35 million: the index would be smaller than the customer's whose load it claims to carry. `--imported-files` shortens a run, which then fails `index_size`. |
| Does it multiply the clients? | No. | 80,000 clients with two connections each exceed one process's descriptors. So the load factor says nothing about connection counts. |
| The changing directories | N of each size, each at 20 changes a second. | One at 20 N: its two sequential writers cannot go faster than about 60 a second, and the digest check needs them sequential. |
| Where to count rows and log bytes | Where a replica applies an entry, divided by the replica count. | At the leaders' writers, of which there are several, and which the redesign replaces. |
| Allocation | The collector's counter plus the current eden. | The counter alone moves by a whole eden, which is 5% of a minute's run. Per-thread counters lose the threads that end. Humongous arrays are not counted. |
| Per file | All work divided by the creates. | Attributing CPU time to writes, which needs a profiler. Two runs give the cost of a further file. |

On 32 cores the new figures gave 13.3 rows and 3,363 log bytes per file for the old index, at 5 s of lag. The log parser had found 13.8 and 3,745 at 90 s.

The check of a merged listing copied the state of every job in every merged parent. Both grow with the load factor, so it now reads one parent's jobs.
The generator had at most 8 event loops and the store 3, which would have been the limit from about N = 2.
