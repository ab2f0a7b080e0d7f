# An import kept a directory that a producer had replaced by a file

**Found by** an independent tester (a model), who saw it once, as import 1. After a direct delete of `k/f` and a write of `k`, an import left the empty directory `k` and named the file as hidden.

**Cause.** The scan skips each name that has an entry, and no step of an import removed a directory.

**Fix.** If the store has an object at an imported directory's key and nothing under it, the scan queues a second check. A lag bound later, `DirectoryReplacer` replaces the directory by the file in one transaction.
It does so only if the store still has no producer's object there, by LIST and by HEAD, and if no client has added to the subtree or protected it. A subtree of over 10,000 directories stays, and the file is named as hidden.

**Rejected on reading.** An ordinary delete of the emptied directory. Its tombstone would hide the earlier write of the file.

**Mistake.** The first version trusted LIST. On MinIO, where the object `k` hides `k/` from listings, it would have dropped intact files (entry 585). That was noticed before it was merged.

**Tests.** `ImportTest.oneImportReplacesADirectoryByAFile`, whose four cases failed without the fix, and `importKeepsAReplacedDirectoryThatIsInUse`.

**Cost.** In that case the import waits one more lag bound, and sends one HEAD for each remaining entry and marker of the subtree.
