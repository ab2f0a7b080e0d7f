# simulation 1: A producer's marker did not follow a rename

**Bug.** Found by simulation seeds 22679 (entry 416), 9515 and 19946. A marker with content stayed hidden at its old key.

**Cause.** The scan of a renamed directory skipped every marker key that ListGuard owned. In seed 22679 a claim owned it. In the other two, the producer had overwritten ListGuard's own, verified marker, 42 and 26 s after it was written.

**Fix.** The scan waits for a release or a claim on a marker key, unless that needs an operator. It then compares the directory's marker rows with the store, and adopts a later object.

**A wrong test.** The expected-failure test of entry 416 never made the claim. It failed only because it did not expect the ownership object, and passed on the old code once that was corrected.

**Test.** Three of the five cases of `AdoptedMarkerTest.markerThatReplacesListGuardsOwnFollowsARename` failed before the fix, with and without a claim.
So did two of `markerThatStopsListGuardsOwnFollowsARename`, which has the order of seed 22679.

**Cost.** One more LIST for each renamed or deleted merged directory with a marker row. Its scan can wait for a delete of its marker, about 3 L.
