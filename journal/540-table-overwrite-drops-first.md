# A failed `saveAsTable` overwrite lost the table

ID: K2. Found by: the journal (entries 180 and 366).

- **Symptom.** After the job failed, the table and its files were gone.
- **Cause.** Spark 3.5 drops the table in `DataFrameWriter`, and then runs `CREATE TABLE AS SELECT` in overwrite mode. Spark 4.3 drops it inside that command, before the write.
- **Fix.** `DeferredDropCatalog` wraps the session's external catalog. It skips that drop, and hides the table from that command alone. The atomic committer replaces the directory.
  When the command creates its entry, the old one is made external and dropped. Nothing changes before the commit, so nothing needs a rollback.
  A check rule installs the wrapper. In PySpark 3.5, which loads no extensions, Spark's lookup of `_spark_metadata` does.
- **Rejected from Spark's source.** A catalog listener cannot prevent a drop, because `ListenerBus` swallows its exception. A restore by the committer's abort misses failures in the analysis and in shuffle stages,
  which precede the committer. A refused delete does not keep the entry in a Hive metastore.
- **Mistake.** The first version looked for `validateTableLocation` among adjacent stack frames, and `Option.getOrElse` lay between them. Every overwrite then failed, without a loss.
- **Regression.** An independent tester (a model) lost half of a successful job's rows (review-d 5): the late drop deleted an old partition whose custom location was inside the new directory.
  Such a table is now dropped first, as Spark does (`custom_location`).
- **Test.** `ConcurrentSparkJobsIT` (`failed_table_overwrite`, `dynamic_table_overwrite`, `old_table_overwrite`), on Spark 3.5.10 and 4.3.0.
  One run of PySpark 3.5.5 with an embedded Hive metastore kept the table after a killed driver and after a failure in a session's first call. It also replaced tables by ones of another schema, format and location.
  No remote metastore was run.
- **Cost.** A few more catalog calls for each overwrite, and a dependency on a private field of `SessionCatalog` and on the names of its callers. The old files use space until the commit.
- **What remains.** Spark still drops first in the cases that docs/using/spark.md lists. A committer that is not atomic would mix the old files with the new ones, and Hive's command creates its entry before it writes.
  `ConcurrentSparkJobsIT.failedSaveAsTableOfAnotherCommitterKeepsTheOldTable` is expected to fail.
  The same tester showed two more losses that predate the fix. A catalog can reject the new entry after the commit (review-d 3). PySpark 3.5 looks up no `_spark_metadata` for an old table of Hive format,
  so the wrapper may be absent (review-d 6). Both need a Hive metastore, which no test has.
  A metastore has no conditional drop. So if another driver replaces the entry between the last check and the drop, the drop deletes the new files and the job fails. That case comes from reading and has no test.
