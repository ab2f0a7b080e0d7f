# K3: A batch that renamed a file twice made no fallback copy

**Bug.** A lead of an independent tester (a model), reproduced in a simulated cluster. One batch renamed a producer's file into a directory that a client had created, and then to another name. The producer reused the old key, and the file was lost.

**Cause.** The first destination held only a tombstone, and the second rename did not count, because its source directory has no direct writers.

**Fix.** A rename also counts if its source is the destination of an earlier one that does.

**What remains.** Another call that renames the file on from such a directory, between the first call's commit and its read of the destination, has the same effect.

**Test.** `FallbackCopyTest.batchThatRenamesAFileTwiceCopiesIt` failed before the fix.

**Cost.** None that matters: one set of paths for each batch.
