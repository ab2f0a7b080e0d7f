# A file that a producer replaced by a directory took two imports

**Found by** an independent tester (a model), who saw it once. It repeated in the simulated cluster: after a direct delete of `k` and a write of `k/f`, one import listed neither.

**Cause.** The scan skipped `k/` because `k` had an entry. That entry was removed only by the second check, after the scan.

**Fix.** If the second check removes an entry and the store shows a prefix of that name, the same transaction queues another import of the directory.

**Test.** `ImportTest.oneImportReplacesAFileByADirectory`, which failed without the fix.

**Cost.** In that case the directory's tree is scanned twice.
