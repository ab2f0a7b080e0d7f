# A failed overwrite with the stock committer lost the old files

ID: K13. Found by: the manual's own limits.

- **Symptom.** A failed overwrite leaves no rows if it does not use the atomic committer, as for a table with a custom partition location.
- **Cause.** Spark's own protocol deletes the old files before the job starts.
- **Attempt, undone.** Version 1 publishes nothing before its job commit, so the default protocol ran the deletes there. A failed job then kept its table.
  An independent tester (a model) found three regressions (review-d 1, 2 and 4). The job deleted the children of a protected directory, because it never deleted the directory itself.
  It deleted the side files that it had written straight to its output. It failed if its output was a file. The first two lose data in a successful job, which is worse than the bug.
- **Fix.** At the job setup, `DirectoryBackup` renames the whole directory, and puts it inside a new directory of that name. The commit deletes it. The abort deletes the job's own files, and moves the old ones back.
  So a protection refuses the job, a side file is written after the move, and an output that is a file is deleted as before. A job that fails in a shuffle stage has moved nothing.
  The backup is inside the output so that a concurrent delete or overwrite takes it along. Otherwise a failed job would bring deleted files back.
- **Test.** `ConcurrentSparkJobsIT` (`stock_path`, `stock_custom_location`). Without the fix, each failed job left no rows.
- **Cost.** Two listings of the old directory, and the reconciler may copy its files to their backup keys. The job fails if a file appears in its output between Spark's delete and the job setup.
- **Gap in the first version.** The rollback moved the listed children and deleted the rest, so it lost a producer's file that the store did not list yet (review-k 3, found by an independent tester, a model).
  It now renames the backup itself back. If the output has other entries, it moves the listed children and keeps the backup's directory. `DirectoryBackupIT` checks that the original directory returns, and failed without this.
- **What remains.** After a killed driver, a failed job commit, or another job's commit, the old files stay in the backup. An append and a partition overwrite leave the same kind of files, and only the first permits a rollback.
  `ConcurrentSparkJobsIT.failedStockOverwriteBesideAnAppendKeepsTheOldRows` is expected to fail. docs/using/spark.md lists the jobs whose old files are still deleted first (`failedOverwriteWithSparksOwnProtocolKeepsTheOldRows`).
- **Not built.** Making version 1 the default of an unknown engine was rejected from reading: its jobs may share `_temporary/0`, where one job's cleanup deletes another's committed tasks without an error.
  Hive moves a table's files itself, after the committer has ended (connectors 7), so an insert in Hive format is still not atomic.
