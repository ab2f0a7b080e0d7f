# An import that joined a pending one hid an earlier write

**Found by** two independent testers (models), as overlay 5. A direct write between two `import` commands was missing after the second had exited with 0.

**Cause.** A directory had one import row. The second request found it and kept its date, so the scan began less than a lag bound after the write.
A parent's import also overwrote the later request of its child.

**Fix.** Each request has its own rows. Two scans of one directory were already possible, through exclusive paths.

**Rejected on reading.** Restarting the one row with the later date. Imports that are requested more often than once per lag bound would never end.

**Test.** `ImportTest.importSeesAWriteThatFollowsAPendingImport`. The cases of the same path and of a pending parent failed without the fix.

**Cost.** Two overlapping requests list the tree twice.
