# A file that is renamed twice after the backup was shadowed after the restore

**ID:** restore 1. **Found by** the check of renamed files in `RestoreModelTest`, in seed 35 of the first 60.

**Symptom.** A directory is renamed after the backup, and converges. A file in it is then renamed, and a directory takes the file's name. The index is lost when the bucket has both `x` and `x/`.
The restore printed `removed` for the file's path in the backup, and its only object stayed hidden. `recover` hid it too.

**Cause.** Both left the new parent to the store without listing it. There `x/` hides `x`, as in any bucket with both keys (K17).

**Fix.** `ShadowedObjectScanner` lists every prefix that is left to the store. A shadowed object that ListGuard wrote moves to lost+found, and any other is reported as `hidden`.

Two cheaper options lost. Listing only the directories whose first objects are newer than the backup misses a rename into an old directory.
Leaving the search to `fsck` misses directories too, because it limits the pages that it reads of those that only the store has.

**Tests.** `RestoreTest.aFileThatALaterDirectoryShadowsKeepsAName`, for a restore and a recovery, and `aShadowedObjectIsReportedIfItsDirectoryIsOnALaterPage`.

Seeds 0 to 519 of both `RestoreModelTest` cases then passed.

**Cost.** `restore` and `recover` list the whole bucket before the cluster serves: one request for each directory and each 1,000 keys, 16 directories at a time.
That is at least 2 million requests for 2 billion objects. An independent tester (a model) measured it on a shared machine (review-d 7): beside 2 billion simulated objects, a restore had listed
34,000 of 2,270,000 directories after 180 s, at up to 700 a second. That implies an hour or more without service, and an interruption starts the scan again.

Two fixes of review-d 7 were built and run in the simulated cluster, and each brought the bug back:

| attempt | passed | failed |
| --- | --- | --- |
| Scan after the cluster has begun to serve, and add to lost+found then. | Both tests above. | A client renamed or deleted the directory `x/` three minutes before the scan reached it. The file was reported as `removed`, and its only object stayed hidden with no report. |
| No scan. The reconciler instead copies nothing under `x/` while it owns the object `x`. | The first test, and that of the LIST count. | The second test. And after a producer had written `x/y` beside a converged file `x`, `recover` neither listed nor reported that file. |

The old cluster does not see that write, so it can leave no hint of where to look. The scan stays before service, because a hidden live file is worse than a longer recovery.
`RestoreTest.aRestoreDoesNotWaitForAListingOfEveryUntouchedDirectory` is expected to fail.
