# A deleted directory returned if its marker had been written twice

**Bug.** core 1, found by an independent tester (a model). At a store lag of 25 bounds, 34 of 150 deleted empty directories were listed again, permanently.

**Cause.** A LIST missed the marker, so its PUT was repeated. The next LIST showed the first version, whose date was recorded. At the delete, the reconciler took its own second version for a later direct write.

**Fix.** After more than one attempt, the marker's row gets the latest date that the claim could have written. A file needs no such change: its release already covers the versions up to the date of its delete or rename.

**Test.** `RetainedTombstoneTest.directoryWhoseMarkerWasWrittenTwiceStaysDeleted` failed before the fix.

**Cost.** None.
