# core-b 3: A later page omitted the markers of a renamed directory

**Bug.** Found by an independent tester (a model). The second page of a gateway listing omitted a producer's empty markers, which listings before and after it showed.

**Cause.** After a rename, the reconciler records such a marker in the directory's entry and then releases its row (entry 410). The page read the entry at its snapshot, and the row, which has no history, at the present.

**Fix.** The entry also records that it was marked in place of a producer's marker. A listing that finds no marker reads that field from the current entry.

**Test.** `AdoptedMarkerTest.laterPageKeepsTheMarkerOfARenamedDirectory` failed before the fix.

**Cost.** One more timestamp and cached path lookup for each unmarked directory from the store in a gateway listing.

## core-d 2: A directory that was removed between the pages

Another independent tester (a model) found that the marker was still omitted if its directory was renamed or deleted after the first page.

| cause | fix |
| --- | --- |
| The retained tombstone of the removal hides the marker's key, also from earlier snapshots. | It has a start timestamp, and the marker is read at the listing's snapshot. |
| A directory without an entry at the snapshot was only looked up in the store. | The listing follows its later adoption, as it does for its children. |
| A deleted directory has no current entry. | The removal of a producer's marker row leaves a record under the directory's id, which expires as a retained tombstone does. |

**Test.** Four of the first five cases of `AdoptedMarkerTest.laterPageKeepsTheMarkerOfADirectoryThatIsRemovedMeanwhile` failed without the fix. Three more were added with it. The tester's script passes.

**Cost.** One row for 240 L for each such marker. A gateway listing makes one more index read for each directory from the store that has no marker. Not timed.
