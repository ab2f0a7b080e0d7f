# A failed overwrite with the stock committer lost the old files

ID: K13. Found by: the manual's own limits.

- **Symptom.** A failed `INSERT OVERWRITE` of a table with a custom partition location left no rows. So did any overwrite for which the default protocol keeps the stock committer.
- **Cause.** Spark's own protocol deletes the old files before the job starts.
- **Fix.** Version 1 publishes nothing before its job commit, so the default protocol runs the deletes there (`DeferredDeleteCommitter`). It still deletes `OUTPUT/_temporary` at the start, because the commit would publish a killed job's tasks.
- **Test.** `ConcurrentSparkJobsIT` (`stock_overwrite`, `custom_location`).
- **Cost.** One listing. The old files use space until the commit.
- **What remains.** The deletes and the stock commit are separate requests, so a reader can see an empty table, and a crash between them leaves one.
  Version 2 and unknown committers publish during the job, so deferring their deletes would show old and new rows together: `ConcurrentSparkJobsIT.failedOverwriteWithVersion2KeepsTheOldFiles` is expected to fail.
  Making version 1 the default of an unknown engine was rejected from reading: its jobs may share `_temporary/0`, where one job's cleanup deletes another's committed tasks without an error.
  Hive moves a table's files itself, after the committer has ended (connectors 7).
