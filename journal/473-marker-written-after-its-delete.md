# A marker's delete covered a later direct write

**Found by** the simulation, in 6 of 30,000 seeds, once its model no longer excused writes after the return of a delete. A gateway deleted `a/`, a producer wrote `a/` with content 0.2 s later, and a rename of `a` then deleted that object without copying it.

**Cause.** Two fixes met. One records the date up to which the delete of a marker covers its versions. The other makes a removal return after its date, but took that date from tombstones only, and the delete of a marker in a non-empty directory writes none.

**Fix.** The delete of a marker reports its date too.

**Test.** `AdjacentDirectWriteTest.deleteOfAMarkerCoversNoLaterWrite`. With the fix reverted, it failed because the marker had left the bucket.

**Cost.** That delete returns about 3 s later in a merged directory.
