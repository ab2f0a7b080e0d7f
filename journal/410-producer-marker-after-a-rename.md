# A producer's marker left the listing after its directory's rename

**Bug.** gateway 13, found by an independent tester (a model). `new/` was listed until the rename converged, and then the directory disappeared with its last child.

**Cause.** An empty marker without attributes is not copied. Its row was the only record that the directory had an explicit marker, and was dropped with the old object.

**Fix.** The reconciler first sets the entry's marker state, as a PUT of the marker through the gateway does. Its next task releases the object.

**Rejected.** Copying every marker, which would leave markers of non-empty directories in a converged bucket.

**Test.** Both cases of `AdoptedMarkerTest.emptyMarkerStaysExplicitAfterARename` failed before the fix.

**Cost.** One transaction, one path invalidation and one scan interval for each such directory.
