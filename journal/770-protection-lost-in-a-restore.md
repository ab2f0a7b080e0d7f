# A restore lost a protection of the last minutes

**ID:** the protections of K14. **Found by** the script `review-e/held_restore_under_faults.py` of an independent tester (a model), in two of five runs.

**Symptom.** `protect` succeeded after the backup, and the index was lost about 5 s later. After the restore, `rm -r` removed the directory.

**Cause.** The protection reached the bucket only when a node next [rewrote the ownership object](561-protections-lost-with-the-index.md), up to six lag bounds later. The script's faults played no part: the simulated cluster loses it without any.
Revocations were not affected, because `token revoke` writes an object before it returns.

**Fix.** After its commit, `protect` writes all protected paths to `.listguard/protections/INCARNATION/TIMESTAMP`, and then checks that the cluster still owns the bucket.
A restore or recovery adds the last such snapshot of each cluster. `unprotect` also writes one, so that an earlier snapshot does not undo it, but does not wait for it.
A snapshot is deleted once the ownership object has the index's protections, and both objects are older than any write that is based on an earlier read.

**Rejected on reading.** Rewriting the ownership object in the call: a takeover may read its previous version for a lag bound, and another node may overwrite it with older terms.
One object for each path: a late delete could remove a repeated protection.

**Tests.** `RestoreOfAccessRulesTest.aProtectionAfterTheBackupSurvivesTwoRestores` (with no pause before the loss) and `aProtectionInAStoreOutageIsEnforcedButNotAcknowledged` failed without the fix.
The script then passed in its one run, as did a cluster of real processes that was killed right after `protect`.

**Cost.** One PUT for each change, and one LIST in each ownership check of a cluster that has had a protection or a predecessor.
In a store outage `protect` still takes effect, but exits with 3 and asks to be repeated, as `token revoke` does. `unprotect` needs no store.
