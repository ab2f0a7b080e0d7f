# The `backup` command of 0.1.0 wrote an incomplete file

**ID:** operator 9. **Found by** an independent tester (a model).

**Symptom.** Against upgraded nodes it succeeded, and the restore listed two files that had been deleted before the backup.

**Cause.** The nodes set format version 2, whose tombstones rely on pages of rows that the old command does not request.

**Fix.** Backup and restore requests of wire version 2 are refused. An existing file without those pages is still restored: its tombstones then cover everything that precedes the backup,
as those of version 1 do. Its retained tombstones cannot be recovered.

**Tests.** `RestoreTest.aCommandOfWireVersionTwoIsRefused` and `aFileWithoutRowPagesRestoresNoDeletedFile`. **Cost.** The command must be upgraded with the nodes.

**Open (P98).** The upgrade notes promise that the clients of 0.1.0 keep working. An attempt chained the pages of rows before the root's first page, which that command follows, and ran the restore tests with the backup writer of 0.1.0.
The backups were accepted and wrong. In `aRemovalDuringTheBackupDoesNotUncoverWhatAnEarlierOneHid` a hidden object was listed, and one of the 40 runs of `RestoreModelTest` restored a wrong date.
A complete backup needs a scan before its snapshot, and that command asks for the snapshot first. Its `restore` decides every entry itself, with the bugs that were fixed since, and reads only format version 1.
The refusal stays, and `aCommandOfWireVersionTwoKeepsWorking` is marked as expected to fail.
