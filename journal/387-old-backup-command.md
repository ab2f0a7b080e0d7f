# The `backup` command of 0.1.0 wrote an incomplete file

**ID:** operator 9. **Found by** an independent tester (a model).

**Symptom.** Against upgraded nodes it succeeded, and the restore listed two files that had been deleted before the backup.

**Cause.** The nodes set format version 2, whose tombstones rely on pages of rows that the old command does not request.

**Fix.** Backup and restore requests of wire version 2 are refused. An existing file without those pages is still restored: its tombstones then cover everything that precedes the backup,
as those of version 1 do. Its retained tombstones cannot be recovered.

**Tests.** `RestoreTest.aCommandOfWireVersionTwoIsRefused` and `aFileWithoutRowPagesRestoresNoDeletedFile`. **Cost.** The command must be upgraded with the nodes.

**Open (P98).** The upgrade notes promise that the clients of 0.1.0 keep working. The nodes could chain the pages of rows to the root's pages, which that command follows. But a complete backup also needs a scan
before the snapshot, and a wait for imports that is longer than one request. That was not built, and `aCommandOfWireVersionTwoKeepsWorking` is marked as expected to fail.
