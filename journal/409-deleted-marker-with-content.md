# A deleted marker with content was listed again

**Bug.** overlay 11, found by an independent tester (a model). After the gateway deleted `dir/` and then `dir/file`, it listed `dir/` again.

**Cause.** The first delete only set the directory's marker state. The removal of the emptied directory then protected the marker because it had content.

**Fix.** The entry records the store's time of the marker's delete. A marker that is dated up to then protects nothing, is not copied by a rename, and is deleted with its directory.

**Rejected.** Letting that removal delete any marker, as the report suggested. It would delete one that its producer had written again in between.

**Test.** Both cases of `AdoptedMarkerTest.deletedMarkerWithContentDoesNotOutliveTheLastChild` failed before the fix.

**Cost.** One more field in the entry. A marker that an earlier version deleted has no date, and must be deleted once more.
