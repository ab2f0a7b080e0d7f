# 155: Empty parents, and windows of a merged directory

A second reading of the changes of entry 056 found six faults. Each was reproduced before its fix.

| fault | evidence on the old code |
| --- | --- |
| The gateway ignored a parent's failed delete. | `EmptyParentsTest` |
| `RenameObject` answered `NoSuchKey` for an existing source if another request removed the destination's new, empty parent. If the source vanished, that parent stayed. | `EmptyParentsTest` |
| Hadoop's bulk delete sent a repeated path twice and waited only for the second delete. The first could remove a later file. | `BulkDeleteTest` shows the second request. |
| A glob kept the files that matched an inner wildcard. | `/warehouse/*/*/*/*` over 1,000,000 generated objects ran out of a 128 MiB heap. It now ends, with no match. |
| A recursive listing read large merged directories ahead in full, after a few small ones. | `largeMergedDirectoriesAreNotReadAhead`: one listing alone got `OVERLOADED`. |
| Each ListObjects v1 page read its whole merged directory. | The table below. |

## Empty parents

Reporting the failure is not enough: the retry finds its key missing, and so had no reason to try the parent.

| option | verdict |
| --- | --- |
| An error for the key in the DeleteObjects reply | The reply is an HTTP 200, which triggers no retry. |
| The gateway remembers the parent | The retry may reach another gateway, and a crash forgets it. |
| One atomic batch for the file and its parents | Two requests that delete the last two files each see a parent that is not empty. |
| Continue only if the key has a tombstone | It can be pruned before the retry. |
| **A 500 for the whole request, and a missing key counts as deleted** | Chosen. Its cost: deleting a key that never existed also removes an empty directory above it. |

Only the last option was built.

## Windows

Mapping a marker to a continuation token in the gateway would be unsound, because a new listing with that marker would get an old snapshot.
A range of the store is sound with few probes. The keys `N`, `N/` and `N_$folder$` decide the name N, so a key after the last listed one matters
only if N is a prefix of that key. Ending the window at the shortest text between the last two keys excludes the long prefixes, and its start excludes most short ones.
Without the probes, `keysOutsideAWindowDecideItsEntries` fails, but the 60 seeds of `ListingPropertiesTest` pass. We therefore added `StoreWindowTest`.

Spark-style names, 1,000 per page, through the gateway, with every key checked. The old build ran three times and then the new one, on 8 shared cores with a
load average of up to 50, so the counts are more reliable than the times. The first run of each was on cold processes.

| keys | store LISTs before | after | seconds before | after |
| --- | --- | --- | --- | --- |
| 10,000 | 132, 120, 120 | 81, 69, 57 | 6.3, 1.7, 1.5 | 13.5, 6.2, 1.7 |
| 50,000 | 3,315, 3,250, 3,250 | 500, 358, 358 | 48, 31, 19 | 66, 7.9, 4.2 |

V2 needs 12 and 65 LISTs, and its best runs took 0.3 and 1.2 s. It still reads the directory in full, and so does the first v1 page, which looks the same to a node.
With windows, a V2 client that deletes each page would split the directory and so expire its own snapshot.

The read-ahead of a recursive listing uses the same window, and discards it if the directory is larger. `ls -R` of the 1,000,000 generated objects gave identical
output with both builds, in 10 to 26 s before and 9 to 29 s after. At a load average of 40 to 60, 3 of 8 old runs and 5 of 9 new runs timed out
before their first entry, always on a cluster that had not yet completed a run. The first directory has 100,000 keys.
At a load average of 6 to 8, in alternating clusters, no run timed out: 19, 10, 10 and 6 s before, and 12, 7, 15 and 9 s after.
