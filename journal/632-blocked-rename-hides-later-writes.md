# A blocked rename hid later writes under its old path

ID: simulation 4. Found by the simulation, in seed 34559.

**Symptom.** A merged directory was renamed, and the store refused to copy one of its files intact. A producer's later writes under the old path stayed hidden until that copy succeeded.

**Cause.** The directory's tombstone hides its whole prefix, and is pruned only after every renamed object has left it.

**Fix.** If such a tombstone is overdue and the store shows a later write under it, `TombstoneSplitter` replaces it by a merged directory. That has a tombstone for each name with an owned object, and a subdirectory's is split in turn.
The retained tombstone of the prefix hides the older objects. A retained tombstone alone would not do: it does not hide a later write at a key that a renamed file still owns, which could then get a second owner.

**The backlog was right.** The seed seemed to show a converged backlog for a hidden key. Its trace has the final listing at 230 s, and the LIST and HEAD that prune the tombstone at 323 s, after the copy had succeeded.
The checker asks for a key's backlog only after it has read every listed file, which ended at 351 s. So it compared answers that were two minutes apart. It still does, and the seed now fails in that way for the blocked file's own key.

**Tests.** In `StoreLimitsTest`, both cases of `blockedRenameHidesNoLaterWriteUnderItsOldPath` failed without the fix. `writeThatABlockedRenameHidesHasNotConverged` passed before too.

**Cost.** A blocked tombstone costs a scan of its ownership rows and a LIST every L/8. The old path gets an entry, so it stays as an empty directory if its producer deletes the later writes. Not timed.

**What remains.** A later write stays hidden, and its backlog pending, until the rename ends in these cases:

- It has the key of a blocked file, or the directory's own marker is blocked. `blockedRenameHidesNoLaterWriteAtTheKeyOfItsBlockedFile` is expected to fail.
- Over 2,048 objects are still under the old path, which bounds the transaction.
- A client has since created and deleted a file at the old path. `blockedRenameHidesNoLaterWriteUnderTheNameOfADeletedFile` is expected to fail.
