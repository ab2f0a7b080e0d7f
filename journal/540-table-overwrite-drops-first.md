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
  The drop now deletes nothing there (`custom_location_rewritten`, which failed with the check of partitions reverted).
- **Test.** `ConcurrentSparkJobsIT` (`failed_table_overwrite`, `dynamic_table_overwrite`, `old_table_overwrite`), on Spark 3.5.10 and 4.3.0.
  One run of PySpark 3.5.5 with an embedded Hive metastore kept the table after a killed driver and after a failure in a session's first call. It also replaced tables by ones of another schema, format and location.
  No remote metastore was run.
- **Cost.** A few more catalog calls for each overwrite, and a dependency on a private field of `SessionCatalog` and on the names of its callers. The old files use space until the commit.
- **Later fixes.** The same tester showed review-d 3 and 6, and the others come from reading.

  | ID | loss | fix |
  | --- | --- | --- |
  | K2 (b) | A metastore has no conditional drop. If another driver created its managed entry after this one's check, the drop deleted the new files. | The entry is dropped through Hive's client with `deleteData=false`, and is no longer made external first. |
  | review-d 3 | The metastore rejected the new entry after the commit. | The entry is first created and dropped under another name, unless the columns are unchanged and the write has no options. |
  | review-d 6 | PySpark 3.5 makes no file system call before it drops a table of Hive format, so the wrapper was absent. | `saveAsTable` asks each registered data source for its name. `SaveAsTableHook` then installs the wrapper in the session that becomes active next, which covers `newSession()`. |
  | K2 | Spark still dropped first for nested directories, a partition under the new directory, and `external.table.purge`. | The drop deletes nothing, the commit replaces what the old table owned in the output, and its other files are deleted after the new entry exists. |

  Two ways to find the saving session were rejected from Spark's source: the context cleaner knows only sessions with a query listener, and a proxy of Hive's client would wrap its checked exceptions.
  `HiveCatalogJobs` runs the first three and the purge on an embedded metastore, where a listener acts as the other driver. `nested_table` and `custom_location` cover the rest.
  Without the fixes, `two_drivers`, `new_columns`, `hive_format`, `purged` and `nested_table` each lost their table. `custom_location` was not run against the earlier drop.
  The check of the entry is skipped where Spark drops first, because a token that may write only the table's directory cannot create another table.
  The cost is up to two more metastore changes for each overwrite, and on Spark 3.5 a replacement of the getter of the active session's settings.
- **What remains.** Entry 750 covers Hive format and other committers, and lists the cases where Spark still drops first.
