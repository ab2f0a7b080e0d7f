# Dotfiles were never copied or deleted on MinIO, and one failing key blocked others

**Bug.** overlay 8, found by an independent tester (a model). Eight deleted `.a.crc` to `.h.crc` stayed in the bucket.

**Cause.** The reconciler listed their common prefix `table/.`. MinIO 2025-01-20 answers 400 if a prefix or a start key has the name `.` or `..`, also with spaces around it.
Merged listings build the same requests, from a client's prefix or from a start key such as `table/.a`.

**Fix.** `DotNameListing`, which every node's listings pass, requests a wider range and filters the page. The simulator has the behavior as the quirk `rejected-dot-components`.

A rejected request also stopped unrelated work:

| request | what it blocked | now |
| --- | --- | --- |
| HEAD of a claimed key or of a tombstone's key, as for an object with a customer's encryption key | every claim or prune of that directory in the same scan | That key gets a problem, which `await-converged` names. |
| a check of a directory's marker | all tasks of the directory | The marker's task gets the problem. |
| a LIST of the sweeper | the sweep of the whole partition | The other rows and pages are swept. |

**Tests.** `MinioListingTest.dotfilesAreCopiedAndDeleted` and `listingWithADotComponentReturnsExactlyItsKeys`, and the three `ScanProgressTest.rejected...` tests, failed before the fix.

**Cost.** None measured.
