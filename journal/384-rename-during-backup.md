# A directory that was renamed during a backup had no name after the restore

**ID:** operator 3. **Found by** an independent tester (a model).

**Symptom.** The directory's name had been removed once before. After the restore, its files were under neither name, and no difference was printed.

**Cause.** Retained tombstones have no history, and were read after the snapshot. So the backup had the rename's tombstone without the rename. The restore also lost
the rows' order, which is what keeps such a row inactive until its prune.

**Fix.** The backup omits the unverified rows that follow its snapshot. That alone would be wrong, because a later row replaces an earlier one at the same key, whose
objects would then reappear. So the table is also read before the snapshot. The backup records each row's timestamp, and the restore keeps an inactive row inactive,
which covers a rename that commits while the snapshot is taken. For an older backup, the row's date decides.

**Tests.** `RestoreTest.aDirectoryThatIsRenamedDuringTheBackupHasOneName`, and `aRemovalDuringTheBackupDoesNotUncoverWhatAnEarlierOneHid` for the replaced row. `RestoreModelTest` now
has reused names, rollbacks and renames after the snapshot. It also requires that a renamed file has a name or is reported; it had checked only unchanged files.

**Cost.** A backup reads the retained tombstones twice, and buffers them in a temporary file. A restore reads the file once more. Not measured.
