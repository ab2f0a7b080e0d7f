# A listing beside a directory's removal omitted its producer's marker

Found by an independent tester (a model): 17 of 50 gateway listings that overlapped a rename showed `d/file` without `d/`.

- **Cause.** The removal writes a retained tombstone for the directory's path, which also hides the marker's key. Entry 505 gave that row a start timestamp, but it is taken when the removal is planned. A snapshot between the plan and the commit had the directory, and applied the row. A recursive delete had the same fault.
- **Fix.** The row names the removed directory. A search for that directory's marker ignores it, because the caller's snapshot still has the directory. It needs no further read.
- **Not chosen.** Writing the commit's timestamp into the row needs a new kind of row update in the replicated log.
- **Wrong guess.** `MarkerFinder` read a directory's marker rows beside the ownership rows, so an import that committed between the two reads could hide the marker from both. A test with a listing every 2 ms during such an import passed on four seeds, so that was not this fault. The reads are now in sequence anyway; no test fails without that.
- **Test.** `AdoptedMarkerTest.listingBesideTheRemovalOfADirectoryKeepsItsMarker` failed without the fix, for a rename and for a delete.
