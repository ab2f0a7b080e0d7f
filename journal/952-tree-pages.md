# 952: Cached pages of recursive listings

**Problem.** Each recursive listing scanned every directory again, for 0.57 s of CPU per 200,000 files. Only readers that arrived during the same first page shared the work.

| option | verdict |
| --- | --- |
| Assemble a page from the cached listings of its directories. | It would survive a change in one directory, but every key is still prefixed and encoded again, and a listing has no directory ids. Not built. |
| **Cache each encoded page with the ids of its directories,** and validate them by the write feed (950). | Chosen. A hit costs one array read per directory. |

- **The feed alone is not enough.** Its hash table has 262,144 cells, so any write collides with some directory of a large tree, and the reconciler's switches are announced too.
  The node asks the leaders for the headers of the directories that the feed names, and keeps the page if none has changed.
- **A first page counts only with all its successors.** Readers share later pages by their common timestamp. With a cached first page and a changing second, each would have had its own timestamp, and scanned alone.
- **A page depends on directories that it never opens.** A resumed traversal may have left the directory of the previous page's last key, where a later key can still appear.
  The first test of that rule passed without it, because a second page is never resumed. It now has three pages.
- A page with a merged directory is not cached. Neither is a gateway's page with an imported directory, whose marker depends on more than slots.

## Measurements

One imported table of 200,000 files on three nodes. The readers start within 2 s, and check every entry. They share 4 cores with the nodes, and the bursts ran in this order, once each.
Both columns are one build, the first with `listing.cache-size=8MiB`, in which the pages do not fit.

| readers: p50 / max in s; index CPU in s | without | with |
| --- | --- | --- |
| 30, on nodes of which one had read the tree | 6.3 / 7.6; 29 | 1.2 / 5.2; 18 |
| 100 | 8.0 / 11.2; 36 | **0.06 / 0.22; 6.5** |
| 300 | 7.6 / 11.0; 35 | 2.2 / 4.9; 15 |

The 300 readers decode 60 million entries on those cores, and the index's time includes its compiler threads. The target of 1 s needs a run on more cores.
The cache holds an eighth of `listing.cache-size`, and each node fills its own. A first listing is no faster than before.
