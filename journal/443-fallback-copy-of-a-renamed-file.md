# K3: A renamed file was lost when its producer reused the old key

It was a documented limit, and an independent tester (a model) reproduced it on real processes.

**Cause.** The copy to the new key starts a lag bound after the rename, so that it cannot read a replaced version. Until then the old key has the only copy.

**Fix, for files.** Before the rename of another producer's file out of a merged directory is answered, the node copies its object to a staging key, under a claim marked `fallback`.
The entry switches to that copy only if the store then shows no version at the old key that precedes the rename. Otherwise the usual copy proceeds, and the fallback is deleted.
Switching at once was rejected on paper: it would lose an overwrite that preceded the rename and that the store did not show yet.

**Tests.** `AdjacentDirectWriteTest.renamedFileSurvivesTheReuseOfItsOldKey` failed without the fix. `DirectWriterTest.renamedFilesOutlastTheirDirectlyDestroyedSources` adds a direct delete.
The test of `fsck` on such a loss now imports the directory first, because its files were no longer lost.

**Cost.** One more copy and delete for each such file, and the reply waits for the copy for up to two thirds of the client's timeout. After a reuse, reads fail until the claim has settled.

**What remains.**

- The files of a renamed directory, a copy that outlasts the reply, and a file that is renamed again before its switch. No fix was tried. The simulation's checker still excuses these losses.
- A producer writes v2 over v1, a client renames the file, and the producer writes v3, all within one lag bound. A store may show v1 and then v3, exactly as if v2 had never been written, so no request can save v2.
