# core-b 3: A later page omitted the markers of a renamed directory

**Bug.** Found by an independent tester (a model). The second page of a gateway listing omitted a producer's empty markers, which listings before and after it showed.

**Cause.** After a rename, the reconciler records such a marker in the directory's entry and then releases its row (entry 410). The page read the entry at its snapshot, and the row, which has no history, at the present.

**Fix.** The entry also records that it was marked in place of a producer's marker. A listing that finds no marker reads that field from the current entry.

**Test.** `AdoptedMarkerTest.laterPageKeepsTheMarkerOfARenamedDirectory` failed before the fix.

**Cost.** One more timestamp and cached path lookup for each unmarked directory from the store in a gateway listing.

**What remains.** A directory that is deleted between the pages has no current entry, so its marker is still omitted.
