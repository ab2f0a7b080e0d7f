# A failed overwrite with the stock committer loses the old files (open)

ID: K13. Found by: the manual's own limits.

- **Symptom.** A failed overwrite leaves no rows if it does not use the atomic committer, as for a table with a custom partition location.
- **Cause.** Spark's own protocol deletes the old files before the job starts.
- **Attempt, undone.** Version 1 publishes nothing before its job commit, so the default protocol ran the deletes there. A failed job then kept its table.
  An independent tester (a model) found three regressions (review-d 1, 2 and 4). The job deleted the children of a protected directory, because it never deleted the directory itself.
  It deleted the side files that it had written straight to its output. It failed if its output was a file. The first two lose data in a successful job, which is worse than the bug.
- **Not built.** Recording the old children at the start, and deferring only for an unprotected directory. Version 2 and unknown committers publish during the job, so deferring their deletes would show old and new rows together.
  Making version 1 the default of an unknown engine was rejected from reading: its jobs may share `_temporary/0`, where one job's cleanup deletes another's committed tasks without an error.
  Hive moves a table's files itself, after the committer has ended (connectors 7).
- **Test.** `ConcurrentSparkJobsIT.failedOverwriteWithVersion2KeepsTheOldFiles` is expected to fail.
