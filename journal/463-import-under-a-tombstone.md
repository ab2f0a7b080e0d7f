# An import hid a direct write whose name had a tombstone

**Found by** two independent testers (models), as overlay 12. After `rm -r /table/day=1` a producer wrote `table/day=1/new`. `import /table` exited with 0,
and the file stayed hidden, although it is listed if nobody imports.

**Cause.** The scan skips each name that has a slot, and then makes the directory authoritative, so the prune of the tombstone showed nothing.
The same mistake was in the import of an authoritative directory, which skips the names under which an earlier directory of its path still owns objects.

**Fix.** `TombstoneCheck` finds a tombstone that hides an object which is later than its removal and earlier than the request, and `ImportScanner` a referenced name that no retained tombstone hides.
Either queues a second import of the directory, which waits for that name. If it is overdue, the backlog reports it as a problem.

**Failed attempt.** At first the import itself waited. Simulation seed 6689 then left a file unreadable: a tombstone in the root was never pruned because of a reported problem, so nothing under the root was imported.

**Tests.** `ImportTest.importSeesAWriteThatFollowsAPendingDelete`, whose four cases failed without the fix, and `nameThatNeedsAnOperatorBlocksNoOtherAndIsReported`.

**Cost.** Each run of an import reads the directory's tombstones and lists their names. With such a write the command waits for the prune, about 4 minutes at the defaults, and the directory's tree is scanned twice.
