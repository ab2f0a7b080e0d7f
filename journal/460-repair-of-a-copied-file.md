# A repair destroyed the only copy of a renamed file

**Found by** an independent tester (a model), as operator 1. A client renamed a producer's file, the reconciler copied it, and the producer
then reused the old key. `fsck --repair` printed `repaired replaced-object`, and no object had the file's bytes afterwards.

**Cause.** An entry refers to its source until the copy's claim has settled, which takes longer than the delay between fsck's two checks.
Both checks saw a replaced source, the repair removed the entry, and the claim then deleted a copy that no entry wanted.

**Fix.** `PendingCopyFinder` reads the write claims of the file's slot. A file whose copy is acknowledged or listed is no finding.
The second check of a file that is not at its key waits two visibility delays: a copy can read the replaced source for one lag bound, and
if its reply is lost it is listed only within another.

**Rejected on reading.** A check of the claim on the natural key alone. A blocked file is copied to a random staging key, and the test's second case loses it the same way.

**Test.** `FsckTest.repairKeepsARenamedFileWhoseCopyExists`. Both cases failed without the fix.

**Cost.** Two scans of claims for each page with a changed object. With such a finding on a renamed file, fsck waits about 4 minutes at the defaults instead of 2.
