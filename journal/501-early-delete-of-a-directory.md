# K1: The delete of a directory destroyed its producer's next job

**Bug.** The rest of K1 (entry 414). A producer wrote a key again 13 to 15 s after a client had deleted its merged directory, at a lag bound of 4 s, and the write left the bucket.

**Cause.** The directory's objects were deleted only after its import and the delete grace, by requests that could not see the last lag bound's writes.

**Fix.**

- A recursive delete of a merged directory deletes the objects that the store lists before the reply. Each gets an entry, and then a tombstone together with its claim, so the import and the purge skip it.
- A client's own file in a merged directory below the root is deleted before the reply too.
- No DELETE is sent for a producer's object that the settled listing no longer shows.

**Failed attempts.** The first version wrote the tombstone without the entry. Five of about 190 simulation seeds then failed: a listing with an earlier snapshot counts a name as present only if its first later write adopted it.

The second version stopped at the directory's split, and left 1,502 of 2,500 objects to the late DELETE. A page now repeats what conflicts (`recursiveDeleteContinuesAfterASplit`).

**What cannot be fixed** on a store without conditions. Entry 414 proves that a request after the reply can destroy a later write. These requests cannot precede the reply either:

| request | what it would destroy before the reply |
| --- | --- |
| the delete of a renamed file's old key | An overwrite from just before the rename, which the store does not show yet and which the file must get. |
| the delete of an object that the store does not list yet | Nothing, but its key is unknown. |
| the copy of a renamed or exclusively created file | An earlier direct write of the new key that the store does not show yet, which no call replaced. |

In each row, the history with that hidden write and the one without it give the same answers for a lag bound.

**What else remains.** The copy of a put that may overwrite could precede the reply, and was not built: it would put `_SUCCESS` at its key before the files, and copy every temporary file.
Imported directories, and the part of a directory that is not deleted within two thirds of the client's timeout, keep the late DELETE.

**Tests.** In `DirectWriteLossTest`, two delays each of `rewriteAfterARecursiveDeleteSurvives` and `rewriteAfterTheDeleteOfAClientsFileSurvives`, and `oldKeyThatItsProducerHasDeletedGetsNoDelete`, failed before the fix.
`rewriteThatNoRequestShowsSurvivesARename` and `...ARecursiveDelete` aim at the windows that remain. A rename's DELETE comes about 3.5 L after the call, as it did before; the manual said 2 L.
So the fallback copies did not lengthen it: in a simulated cluster with a lag bound of 4 s, the old key was deleted 26.4 to 26.5 s after the rename of a file or a directory, both at 7cc3334 and with them (three seeds each).
An earlier DELETE would not shorten the exposure either. Only the writes of the last L before it are at risk, and that interval would move towards the reply, when a producer's next write is likeliest.

`bin/simulate --step 3 2 400` lost 13 of 6,329 direct writes before entries 500 to 508, and 10 of 6,284 with all but the retry of entry 508. An earlier version lost 17, so the sample shows no difference.
Five seeds raised a lag alarm before, and none after. `verify faults` was not compared.

**Cost.** Such a delete waits for a LIST, a fallback copy (entry 502), a HEAD and a DELETE of each object, for up to two thirds of the client's timeout. Latency was not measured.
