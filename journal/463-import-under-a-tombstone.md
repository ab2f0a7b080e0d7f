# An import hid a direct write whose name had a tombstone

**Found by** two independent testers (models), as overlay 12. After `rm -r /table/day=1` a producer wrote `table/day=1/new`. `import /table` exited with 0,
and the file stayed hidden, although it is listed if nobody imports.

**Cause.** The scan skips each name that has a slot, and then makes the directory authoritative, so the prune of the tombstone showed nothing.
The same mistake was in the import of an authoritative directory, which skips the names under which an earlier directory of its path still owns objects.

**Fix.** The import waits. `TombstoneCheck` finds a tombstone that hides an object which is later than its removal and earlier than the request.
`ImportScanner` stops at a referenced name that no retained tombstone hides. A tombstone whose task has a problem does not block the import, since it is reported and may never be pruned.

**Test.** `ImportTest.importSeesAWriteThatFollowsAPendingDelete`. All four cases failed without the fix.

**Cost.** Each run of an import reads the directory's tombstones and lists their names. A directory with such a write waits for the prune, about 4 minutes at the defaults.
