# K20: A paged listing of a merged directory expired after a delete or a split

It was a documented limit. An independent tester (a model) showed that it needs no load: boto3's delete of a merged prefix failed after its first page.

**Cause.** A page rebuilds a merged directory from the store and from the first write of each name after the snapshot. One query returned those writes, and it failed
across a split or above 10,000 names in a shard. A deleted directory was refused outright.

**Fix.** `FirstWriteReader` divides the interval at the split, or in half if it has too many changes. A deleted directory is read like a renamed one, because both keep their objects until they are imported.
If the directory has no header, a read at the snapshot rules out that the header has expired.

**Tests.** `MergedSnapshotTest` failed without the fix. Its case of 32,000 imported files took 16 s, and was replaced by `ListingServiceTest.mergedSnapshotOutlastsMoreChangesThanOneQueryReturns`.

`ListingPropertiesTest` failed with the fix. Its stand-in for the reconciler deleted a directory's objects without importing it first, which the reconciler never does.
It now imports, and the test no longer accepts `SNAPSHOT_EXPIRED`.

**Cost.** One more partition read for a merged directory that has never had a slot. A listing still expires after 1,000,000 changed names, or a batch of over 10,000 in one shard.
