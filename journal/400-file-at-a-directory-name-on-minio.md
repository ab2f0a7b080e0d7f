# A file at a renamed directory's name emptied that directory on MinIO

**Bug.** overlay 1, found by an independent tester (a model). After `mv /report /archive; put /report`, the adopted files of `/archive` left the namespace permanently.

**Cause.** MinIO lists nothing under `report/` while the object `report` exists. `Relocator` checked only the locks above a key, so the copy to `report` preceded the scan of the locked prefix `report/`, which then found nothing.

**Fix.** A copy waits until nothing at or under its key is locked or owned. Waiting for the lock alone would save the files, but their deletes would be decided from empty listings.
The simulator has the behavior as the quirk `object-hides-prefix`. `store check` got no probe for it, because the rule applies to every store.

**Test.** `MinioListingTest.fileAtTheOldNameOfARenamedDirectoryLeavesItsFiles` failed before the fix.

**Cost.** Such a file reaches its key only after the directory's objects are deleted. Each batch of copies makes one more range query in each partition. Throughput was not measured.
