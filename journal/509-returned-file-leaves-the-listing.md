# simulation 2: An overwritten file left the listing after it returned to its key

**Bug.** Open. Found by seed 24821 of the simulation, and repeated without a fault in a simulated cluster. It was not run on real processes.
A producer overwrites `a/f`, and a client moves it to `b/f` before the store shows that. The client deletes the empty `a`, and renames `b` to `a`. The file is listed at first, and later is not. Its object stays in the bucket.
A rename of the file itself back to `a/f` keeps it.

**Cause,** from reading. `DirectChanges.checkSuspects` passes the newer object through the store filter, where a tombstone that the deleted directory left hides it. The check then treats the object as absent, and removes the entry.

**Fix.** None was tried. That filter also keeps a replacement from returning after a real delete of its key, so a fix must tell a rename's tombstone from a delete's.

**Test.** `FallbackCopyTest.overwrittenFileThatReturnsToItsKeyWithAnotherDirectoryStaysListed` is expected to fail.
