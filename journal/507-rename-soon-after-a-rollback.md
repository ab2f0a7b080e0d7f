# core-b 5: A rename soon after a rollback missed an earlier overwrite

**Bug.** Found by an independent tester (a model). After `mv a b` and `mv b a`, a producer overwrote `a/file`, and `mv a c` followed within a lag bound. `c/file` did not get the new bytes.
The same happened if the rollback was that of a subdirectory, or of the file itself.

**Cause.** The fix of entry 470 records the return in each file's entry only with the rollback's task, a lag bound later. Until then the file kept the first rename's date, so the overwrite counted as a later write.

**Fix.** The renames record it themselves, in two new fields.

- A directory's entry has the date of its last departure from its backing prefix. That date applies to the files whose objects are still at that prefix, also in subdirectories that were in place at the time.
- A file's entry has the date of a rename back to its key. The next rename of a directory above it then counts as its first.

The prefix lock of a merged directory still scans with the first cutoff. It adopts the earlier version from its fallback copy, and the entry then follows the overwrite.

**Rejected on paper.** Correcting each file's date before the third rename's reply, because a repeated request could apply a later rename's date.
Dropping the directory's earlier dates at its return, because a file that was copied to `b/` meanwhile still needs them.

**What remains.** A directory that a client created has no backing prefix, and keeps the first date for a lag bound. It is authoritative, where a direct write stays hidden anyway.

**Tests.** Five cases of `DirectWriteLossTest.renameSoonAfterARollbackTakesAnEarlierOverwrite` failed before the fix, as did the original history, which is its first case. `returnUnderARenamedDirectoryTakesNoLaterWrite` passes with and without it, and guards against a date that is too late.

**Cost.** A few bytes in the entry of a renamed directory. Entries of earlier releases lack the fields, and behave as before.
