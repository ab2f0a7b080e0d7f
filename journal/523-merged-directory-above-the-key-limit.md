# K22: A merged directory of over 1,000,000 keys could not be listed

It was a documented limit, and an independent tester (a model) reproduced it.

**Cause.** A listing reads a merged directory in full, and `listing.max-merged-keys` bounds that memory.

**Fix.** A read that reaches the limit is discarded, and the directory is read in windows at the same snapshot, as a request with a plain marker already was. Such a page ends after 0.5 s.

**Test.** `ListingServiceTest.listsOneSnapshotOfAMergedDirectoryAboveTheKeyLimit`, with a limit of 3,000 keys, failed without the fix. It replaces the test of the refusal. No directory of a million keys was run.

**Cost.** The windows are sequential. The first page, and each page whose node has no position for the listing, first reads as many keys as the limit, which must fit the client's timeout.
