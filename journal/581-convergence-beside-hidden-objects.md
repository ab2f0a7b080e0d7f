# `await-converged` succeeded beside hidden objects

**Found by** an independent tester (a model), as operator 13. The bucket had a producer's `x/y` beside the file `x`, and the command exited with 0. Entry 464 fixed only `fsck`.
The same held for every hidden object, such as a direct write in an authoritative directory.

**Cause.** The command read only the reconciler's queues and ownership rows. A direct write adds to neither.

**Fix.** Once no work is pending, it runs the part of `fsck` that lists the store, and fails naming each hidden key that a second check repeats. That part needs only the read right.
Like a merged listing, it sees a direct write only once the store lists it.

**Rejected on reading.** Counting the recorded hidden objects. They are only those that one of ListGuard's own listings happened to show.

**Tests.** `CommandLineIT.awaitConvergedFailsBesideAHiddenObject`, and `FsckTest.searchAfterConvergenceFindsAHiddenKey` for six kinds of key and path. All failed with the search removed.

**Cost.** One LIST for each 1,000 keys of each directory under the path, one at a time, and one more read of its entries. Not timed.
A tree with a hidden key, such as `a//b`, no longer converges until the key is imported, renamed or deleted.
