# A backup did not wait for a hold that started late

**ID:** the first lead of the operator report. **Found by** an independent tester (a model), who saw it once.

**Symptom.** A directory from the store was deleted just before a backup. After the restore its object was `hidden`, and `await-converged /` failed.

**Cause.** The backup waits for the prefix locks that precede it. It judged that by the date on which the reconciler first handled a lock, which can be much later than the call.

**Fix.** It uses the lock's cutoff, which the call itself records.

**Test.** `RestoreTest.aBackupWaitsForAHoldThatStartsLate` delays the reconciler's start, and fails without the fix.

**Cost.** A backup waits longer while the reconciler is behind.
