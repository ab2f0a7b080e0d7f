# The cost of a listing page

**Problem.** A gateway listing of 100,000 files took 3 to 6 s, and far longer under load. A listing without a delimiter is
recursive, so it bypasses the listing cache. Each page of 1,000 started a new scan. A scan is complete only up to the shard
that ends first, so a page took several rounds to 18 shards, and each round read all history since the snapshot.

| option | verdict |
| --- | --- |
| Serve recursive listings from the listing cache | Not built. It has no directory ids, and a later reader's refresh replaces the snapshot. |
| Read ahead in the gateway | Not built. It needs a second token format, and helps no other client. |
| Keep the traversal on the node between pages, with a read-ahead that doubles | Chosen. The timestamp is the same, and a miss starts a scan as before. |

Scans also ask for half as many entries again, and a ListObjects v1 page uses a directory that is already cached.

One Python client, which did not parse the XML, listed 100,000 files. The old and new builds ran alternately on six cores with a
load average of 20 to 80, so only large differences count. The new build also had other changes. Index CPU covers three nodes with their background work.

| listing | old, s | new, s | old index CPU, s | new index CPU, s | cause |
| --- | --- | --- | --- | --- | --- |
| v2, no delimiter | 2.0 to 3.2 | 1.1 to 1.7 | 2.1, 2.2 | 0.4, 0.7 | the kept traversal |
| the same during 100 concurrent overwrites, one run | 7.7 to 8.5 | 1.4 to 2.0 | | | |
| v2 with `/` | 0.7 to 1.2, once 7.4 | 0.7 to 1.4 | 0.4, 1.3 | 0.3, 0.4 | unchanged |
| the same during overwrites, one run just after a start | 1.8 to 2.5 | 2.6 to 4.8 | | | unchanged code; not explained |
| v1 with `/` | 2.6 to 4.1 | 1.7 to 2.3 | 1.5, 2.0 | 0.4, 0.7 | the cache |
| v1, no delimiter | 3.0 to 4.8 | 2.4 to 3.1 | 2.0, 2.1 | 1.2, 1.5 | larger scans |

The v1 runs had a shorter warm-up. The gateway takes 2 to 4 ms of CPU per page. A v1 page without a delimiter is its own snapshot, and remains a scan.
