# core-c 2: A rename back to the old path discarded the file's only copy

**Bug.** Found by an independent tester (a model). A client renamed a producer's file or directory, the producer overwrote or deleted the old key, and the client renamed it back. The file took the later bytes, or left the listing.

**Cause.** A file at its own key counted as copied. Its fallback copy was deleted, and the check of its key treated the change as a direct change of the file.

**Fix.**

- The fallback copy stays until that check has found the file's object.
- If the key is empty, or has a version from between the two renames, the file is copied from its fallback copy to a staging key. It then converges as any new file does, so the producer's version stays hidden and is reported.
- A third rename within a lag bound remembers that interval (`KeyAbsence`), and takes no version from it. The fix of entry 507 alone would have taken it.

**What cannot be told apart.** A direct delete has no date. One within about L after the rename back counts as earlier, and the file is restored.

**Test.** All seven cases of `FallbackCopyTest.fileThatIsRenamedBackSurvivesAChangeOfItsKeyInBetween` failed before the fix.
`DirectWriterTest.fileThatIsRenamedBackFollowsNoDeletedObject` expected the returned file to vanish, which was this bug. It keeps that expectation for a file without a fallback copy, and otherwise requires the file's own bytes.

**Cost.** One index read in the check of a returned file.

## Four gaps in that fix

Another independent tester (a model) found them on real processes.

| ID | symptom | cause and fix | test in `FallbackCopyTest` |
| --- | --- | --- | --- |
| review-g 1 | After a rollback of the file and then of its parent, the file took the later bytes or vanished. | The first return's check trusted a LIST from within L of the second. It now waits until the last rename has settled. | `checkOfAnEarlierReturnTrustsNoStaleListing` |
| review-g 2 | A file whose entry missed an overwrite was unreadable after a rollback and a third rename. | The overwrite's copy had the first rename's date, and the last one's was required. The first now suffices. | `overwriteThatTheEntryMissesSurvivesARollbackAndARename` |
| review-g 3 | Reads of a returned file waited for its restore. | The client asked for no fallback copy of a file at its own key. It now does, at one more request for each failed read. | `returnedFileIsReadBeforeItsRestore` |
| review-g 4 | A returned file got the metadata of a write of the same bytes. | The check accepted the ETag. It now goes by the date. | `returnedFileTakesNoAttributeOfAWriteOfItsBytesInBetween` |

Each test failed before its fix.

## The metadata before the restore

The rest of review-g 4: until its restore, about 3 L, the returned file still showed the later write's metadata.

**Cause.** A reader of attributes asked for a fallback copy only if the file's object was at another key than its path.

**Fix.** It always asks. If the key has a fallback copy, the node reads the path's entry and chooses the copy as the reconciler does.
The copy is not used if the store lists a later write that is a version of the file, such as one after the return.

**Test.** The three cases of `FallbackCopyTest.returnedFileShowsItsOwnAttributesAtOnce` failed before the fix. Two more tests, which passed before too, require the attributes of a write after the return, and of a new file at the old key.

**Cost.** One more index request for each read of the attributes of a producer's file, so for each HeadObject and GetObject of one through the gateway. Clients of earlier releases do not ask.

## A read failed after a third rename

A rerun of an independent tester's 58 sequences (`core-d/harness/fallback_matrix.py`) showed it in 1 to 4 of them, in four of five runs. One of those runs preceded the fix of review-g 4's rest.

- **Symptom.** A file was renamed, overwritten at its old key, renamed back and renamed again. Its reads waited for its restore, or failed at the client's store timeout.
- **Cause.** The third rename made a second fallback copy from a stale replica. If that copy's row came first, the overwrite counted as a newer version, and the reader got no copy.
- **Fix.** A write from the file's `KeyAbsence` supersedes no copy. It costs one lookup, only where the read would have failed.
- **Test.** `FallbackCopyTest.returnedFileIsReadAfterAThirdRenameCopiedItAgain`; its second case failed before the fix. A first version passed without it, because one node made both copies.
