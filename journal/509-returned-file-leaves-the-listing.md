# simulation 2: An overwritten file left the listing after it returned to its key

**Bug.** Found by seed 24821 of the simulation, and repeated without a fault in a simulated cluster. It was not run on real processes.
A producer overwrote `a/f`, and a client moved it to `b/f` before the store showed that. The client deleted the empty `a`, and renamed `b` to `a`. The file was listed at first, and later was not. Its object stayed in the bucket.

**Cause.** `DirectChanges.checkSuspects` passed the newer object through the store filter. The deleted directory had retained the rename's tombstone for that key, which hid it. The check treated the object as absent, and removed the entry.

**Fix.** An object that the file's rename covers left the key with the file, so no tombstone of the key applies to it. Only later objects pass through the filter. The copy to a new key already made that distinction.

**Test.** `FallbackCopyTest.overwrittenFileThatReturnsToItsKeyWithAnotherDirectoryStaysListed` failed before the fix.

**Cost.** None.
