# An overwrite between two renames back stays hidden

ID: review-l 2, fixed except just after a rename back in an imported directory. Found by an independent tester (a model).

- **Symptom.** A file was renamed away and back, overwritten at its key by its producer, and renamed away and back again, all within L. It kept its earlier bytes (P28).
- **Cause, by reading.** `KeyAbsence` joins several absences into one interval, which covers the time that the file spent at its key.
- **Fix.** `KeyAbsence` has the stays at the key inside its interval. The last one runs from the last return to the last departure, which the entry and its directories already had.
  A rename of the file stores up to 8 in its entry.
- **What remains.** A directory records only its last departure. So after three round trips of a directory within L, a write between the first two still counts as made in an absence.
- **Wrong guess.** That the new cases in imported directories showed a second cause. There a rename back returns at once, so the test's write was concurrent with it.
- **Open.** That is a bug too, because the guarantees say that such a rename waits. A rename in an imported directory takes its return delay from the files that need a fallback copy, and a file that is back at its key needs none.
  An overwrite just after the reply therefore counts as made in the absence. It stays at its key, hidden, and the file keeps its earlier bytes at a staging key. 591756b7 gives the same result.
  The likely fix is that `RenamedSourceCopier` also returns the date of each return, for files and for directories. It was not tried.
  `FallbackCopyTest.overwriteThatFollowsARollbackInAnImportedDirectoryAtOnceIsFollowed` is expected to fail, and the other imported cases wait 3 s.
- **Test.** `FallbackCopyTest.overwriteBetweenTwoRollbacksIsFollowed` failed before the fix.
