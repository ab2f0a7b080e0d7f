# A deleted directory reappeared after a file had used its name

**Bug.** overlay 4, found by an independent tester (a model). On versioned MinIO, `rmdir /data/old; put /data/old; rm /data/old` ended with the empty directory `/data/old/` listed again.

**Cause.** The file's tombstone replaced the directory's. Only a recursive delete or a rename left a row from which the pruner learns that the name had been a directory, so the prefix, which that store goes on listing, got no retained tombstone.
No removal under a temporary name left that row either.

**Fix.** Every removal of a directory writes the row if its parent came from the store. That of a non-recursive removal has no date, and is written only if there is none, in the index or earlier in the same batch.

**Rejected.** Retaining the prefix only if the pruner's LIST shows it. A stale replica can show it later.

**Test.** All three cases of `RetainedTombstoneTest.deletedDirectoryStaysHiddenAfterAFileUsedItsName` failed before the fix.

**Cost.** Such a removal writes one more row, usually in a second partition.
