# K11 (a, c): A new directory hid a producer's earlier write

It was a documented limit, and an independent tester (a model) reproduced it on real processes. A producer wrote `day=1/direct`, and a client put `day=1/guarded` before the store listed it. The first file was never listed.

**Cause.** The lookup before a directory's creation cannot see the writes of the last lag bound, and the new directory is authoritative at once. A directory that is renamed to a name in a merged directory had the same fault.

**Fix.** Such a call queues an import of its path, limited to the objects that the store dates up to the call. It lists the prefix once, a lag bound later.

| option | why it lost |
| --- | --- |
| Create a merged directory with a cutoff, and import it a lag bound later. | Until then every call in it would ask the store, and every delete would wait 3 s. That is the whole life of many jobs. Not built. |
| Queue an ordinary import. | It also adds later writes, scans every subdirectory, and does not conflict with a gateway's delete of a key that it is about to add. Not built. |

No deleted file can be added:

| removal before the import's commit | what excludes the object |
| --- | --- |
| recursive delete or rename of a directory above it | The retained tombstone of that call. A directory inside a temporary one has none, so keys there are skipped. |
| delete or rename of a client's file at its key | The slot, and later its retained tombstone. The import waits for the purge of a directory that was deleted as empty. |
| a gateway's delete of the absent key | Its retained tombstone, which is a condition of the commit. If the commit is first, the delete finds the entry. |
| any, followed by a lag past the retention | Only objects that are younger than the retention are added. |

**Tests.** In `AdjacentDirectWriteTest`, the nine cases of `newDirectory...` and `renamedDirectoryHidesNoEarlierWriteAtItsDestination` failed without the fix.
The simulation's model now requires such a write to be listed, unless a later call removes something in its tree.
A direct overwrite of such a file may show too, which the model first missed in 1 of 9,000 seeds.

**Cost.** One more row in partition 0 for each such call, which makes a creation a two-phase commit, and one LIST for each 1,000 objects under the path. Paths under `reconciler.exclusive-paths` have neither. Latency was not measured.

**A rename before the import (c).** The object stayed hidden at its key. The rename now queues a second import, which adds it under the new path as a renamed file.

| what could add a deleted file | what excludes it |
| --- | --- |
| A delete within the directory, which is recorded by path | The tombstones under both paths count. After a further rename of the directory or an ancestor, the import adds nothing. |
| The delete of an earlier directory at the old path, whose retained tombstone the rename replaces | The rename reads that date, and only later objects are added. |
| The producer's own delete or rewrite of the old key | The import starts a lag bound after the rename, and is [watched](527-earlier-write-import-adds-deleted-files.md) like the first. |

`earlierWriteFollowsTheRenameOfANewDirectory` and the five cases of `renamedNewDirectoryShowsNoEarlierWriteThatWasDeleted` failed without it. It costs a read in partition 0 for each directory that is renamed out of a merged one.

**What remains.** [Entry 731](731-earlier-writes-follow-every-rename.md) covers the other renames. An object stays hidden and reported if its directory is deleted recursively before its import.
That is the right answer. The object only stays in the bucket, and deleting it would destroy bytes that no listing ever showed to the caller.

**What it broke.** P25 hides every write that follows the creation, and one of the first 2 s was listed. The simulation's model and `verify faults` had been changed to allow that.

- **Fix.** The call returns after the import's cutoff, as a delete does (entry 440). Both checks are as strict as before again.
- **Missing parents.** A wait after each creation would use up the call's timeout, and delay its commit. So the client goes on at once, and waits only before it returns. Its concurrent calls under that directory wait with it.
- **Test.** The seven cases of `newDirectoryHidesAWriteThatFollowsItsCreation`, whose client has a timeout of 2 s, failed without the fix.
- **A bug of that fix (review-f 1, 2).** An independent tester (a model) found that a gateway's rename waited between the creation of its destination's parent and the rename itself.
  The empty parent was listed meanwhile, and a concurrent delete could remove it until the rename got 503. The wait now follows the rename. `renameIntoANewDirectoryPrecedesItsReturnDelay` failed when the new call was changed to wait between the two steps, as the gateway had. It does not check that the gateway uses that call.
- **Cost.** About 3 s for a call that creates a directory in a merged one, or renames one into it. That includes each top-level directory until `/` is imported. Older clients and gateways do not wait.
