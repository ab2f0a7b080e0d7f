# 280: Walking a directory a page at a time

**Problem.** One handler walked a whole renamed or deleted directory, and its queue started no scan until the handler ended. At 3,500 files a second,
10 million files block the same work for 1/18 of all directories for 48 minutes. The walk also used one view of the path throughout.
`LargeDirectoryTest` has a directory of two pages, and three of its tests fail on the old code:

| case | before | after |
| --- | --- | --- |
| A small directory is renamed beside it. | not copied two lag bounds later | copied |
| A small directory is deleted beside it. | still pending a lag bound later | removed |
| The sequencer changes between the pages, after 40 other moves. | Every claim of the second page aborts, and 257 tasks are written. | under 20 tasks |

| option | verdict |
| --- | --- |
| One page per scan of the queue | Scans are 1 s apart and a page is due every 1.17 s, which gives 2,048 files a second whatever `max-directory-rate` says. Not built. |
| A time slice per handler | It loses up to a scan interval per slice. Not built. |
| **A cursor in the task's row; the scan waits for the first page, and later pages queue for a permit** | Chosen. Each page resolves the path again. |

The first version slept for the rate limit after a page, and so still blocked the scan for that long. The sleep now precedes the next page.

A purge commits each 512 releases together with its cursor, which releases every object once without touching its entry. Entry 281 builds on that.
The price is that those commits are sequential, where they used to run in parallel over the shards.
