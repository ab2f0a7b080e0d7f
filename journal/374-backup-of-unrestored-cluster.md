# `backup` succeeded on a cluster that awaited its restore

**IDs:** operator 6, tools 4. **Found by** an independent tester (a model).

**Symptom.** The runbook's timer saved 0 entries between the start of a new cluster and its restore. Restoring that latest backup listed a deleted file.
A replaced cluster also wrote backups, whose restore moved its successor's files to lost+found.

**Cause.** The ownership check is in `IndexServices`, and backup requests are answered in front of it. So are `protect`, `unprotect`, the list of
protected paths and the watch of a path.

**Fix.** `OwnershipCheck` applies the check to all of those. The two requests that restore tokens and protections now need an unfinished restore,
like the other steps. Status, membership and token requests stay exempt: a revocation must work during a store outage.

**Tests.** `BackupIT` runs `backup` and `protect --list` before the restore, and `RestoreOfAccessRulesTest.aReplacedClusterBeginsNoBackup` covers the replaced cluster. Both fail without the fix.

**Cost.** Protections cannot be listed or changed once a store outage has outlasted `reconciler.ownership-grace`.
