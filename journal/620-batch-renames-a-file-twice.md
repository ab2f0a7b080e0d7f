# K3: A batch that renamed a file twice made no fallback copy

**Bug.** A lead of an independent tester (a model), reproduced in a simulated cluster. One batch renamed a producer's file into a directory that a client had created, and then to another name. The producer reused the old key, and the file was lost.

**Cause.** The first destination held only a tombstone, and the second rename did not count, because its source directory has no direct writers.

**Fix.** A rename also counts if its source is the destination of an earlier one that does.

**Test.** `FallbackCopyTest.batchThatRenamesAFileTwiceCopiesIt` failed before the fix.

**Cost.** None that matters: one set of paths for each batch.

## The same with two calls

**Bug.** Found by reading, and reproduced in a simulated cluster. Another call renamed the file on, between the first call's commit and its read of the destination.
The first call then made no copy and returned without its delay, so the file took the bytes that the producer wrote after the return.

**Fix.** If a destination holds a tombstone, the first call also reads that slot just before the tombstone's timestamp, and copies what it finds.

**What remains.** The copy is still missing if, within that same interval, the name is also used again or its directory is deleted. That was not run.

**Test.** Both cases of `FallbackCopyTest.renameCopiesAFileThatAnotherCallMovesBeforeItsReply` failed before the fix.

**Cost.** One more index read in that race, and in a batch that renames a file twice.
