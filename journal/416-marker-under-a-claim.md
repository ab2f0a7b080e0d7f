# A producer's marker does not follow a rename while a claim owns its key

**ID.** simulation 1, fixed in entry 503. Found by simulation seed 22679 at 6ecd91e.

**How it showed.** A producer wrote the marker `a/c/` with content just after a client had deleted the directory's last file. After the rename of `a` to `a.b`, the marker stayed at `a/c/`, and `a.b/c/` got an empty one.

**Cause.** The reconciler claimed `a/c/` for its own marker, because no LIST showed the producer's yet. The HEAD before the PUT showed it, so no PUT was sent, but the claim remained for 25 s. The rename's scan ran meanwhile, and `MarkerFinder.findUnowned` skips an owned key: the trace has a LIST for `a/c_$folder$` and none for that marker. Nothing adopts the marker after the scan.

**Fix.** None was tried. The scan would have to wait for the claims on its directory's marker keys.

**Test.** `AdoptedMarkerTest.markerThatFollowsTheLastChildsDeleteFollowsARename` is expected to fail.
