# A repeated restore kept a file that it reported as removed

**ID:** tools 6. **Found by** an independent tester (a model).

**Symptom.** A producer deleted an object between two attempts. The second printed `removed`, and the file stayed listed. Other changes made every further attempt fail.

**Cause.** An attempt only added the slots that earlier ones had not written.

**Fix.** Each attempt first erases all directories and rows of earlier ones (`RestoreEraser`). That would let one of two concurrent commands finish an index that the other
has erased, so a new attempt makes the requests of the earlier one fail.

**Tests.** `RestoreTest.aRepeatedRestoreFollowsTheChangesSinceTheFirstAttempt` and `anAttemptCannotFinishAfterALaterOneHasBegun`.

**Cost.** A repeated restore deletes and rewrites every row. Not measured.
