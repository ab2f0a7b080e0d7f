# review-c 1 and 2: The import of earlier writes added deleted files

**Found by** an independent tester (a model), on real processes and without a fault. The fix of K11 (entry 520) caused both. In each, a producer writes under a path just before a client creates a directory there.

| what followed | cause | fix |
| --- | --- | --- |
| A client deleted a file at that key, created and removed a directory of its name, and removed the parent as empty. | The directory's tombstone had replaced the file's, and the purge retained only those of files. | It retains the key of every tombstone. |
| A gateway acknowledged the key's delete while a directory had its name, or a file that of an ancestor. That entry was then removed. | Such a delete recorded nothing. | It hides the earlier versions, as the delete of an absent key does. Older gateways do not. |
| The producer deleted its object, and the import's LIST still showed it. | The import relied on one LIST. | Each added file gets the two checks of a repeated import. See below. |

The same tester found a write that stayed hidden (review-c 4). It had the key of a renamed or deleted file, which still owned that key, so the import skipped it and ended.
The import now runs again until the key is free, and gives up after the temporary copy delay plus four times a delete's duration. `newDirectoryHidesNoRewriteOfARenamedFile` failed without that.

A review of every removal found one more gap, by reading and without a test. A delete that was located before the directory existed, and then stalled for a lag bound, writes another kind of retained row. The commit now depends on both kinds.

**Tests.** `AdjacentDirectWriteTest.newDirectoryShowsNoDeletedWriteWhoseNameWasReused` and `newDirectoryKeepsNoEarlierWriteThatItsProducerDeleted` failed without the fixes.

**Cost.** A retained tombstone for each subdirectory of a directory that is deleted as empty, two more requests for a gateway's delete of a directory's name, and a task for each added file. None was timed.

## The deleted file was still listed for 2 L

Those checks were a lag bound apart, and the first began a lag bound after the import.

**Fix.** `DeleteWatcher` looks for each added object at every scan, until the store must show any delete that preceded the import. The object is over L old, so one LIST and HEAD without it prove the delete.
The file thus leaves the listings one scan, L/8, after the store shows the delete. A merged directory shows a direct delete with the store's lag too. A file that a client has renamed or replaced is not watched.

**Why not sooner.** Until the store shows it, a delete cannot be told from its absence, and the earlier write must be listed. Importing later only moves that interval. The last L/8 could go only if listings of an authoritative directory asked the store.
A direct delete after the watch is that of any file with an entry, which an import or `fsck --repair` picks up.

**Test.** The five cases of `newDirectoryNeverListsAnEarlierWriteAfterItsProducerDeletedIt` failed without the fix.

**Cost.** About 13 more LISTs for each page of added files at the defaults, by calculation. A store that hides an old object from both LIST and HEAD makes its file hidden and reported. No object is deleted.
