# Jobs fell back to a commit that readers see in part

ID: K13, connectors 7, clients 7. Found by: the manual's own limits, and an independent tester (a model).

- **Symptom.** PySpark 3.5 without a setting, and `saveAsTextFile`, published file by file, and a failed PySpark overwrite deleted the table. A Hive-format table showed 0, 5, 6 and 15 of 20 files with the atomic protocol forced.
- **Cause.** PySpark 3.5 loads no session extensions. The `mapred` API and `ParquetOutputFormat` construct the stock committer themselves. Hive moves the committed files from its own staging directory.
- **Fix.** Spark SQL asks the file system for its working directory just before it reads the protocol's name, so the defaults are set there, and only in a running query, whose session is complete. The job commit of stock version 1 is one batch (`StockJobCommit`). The forced protocol refuses Hive's staging directory, and the default logs its warning there.
- **Attempts and limits.** Rejected from reading: a default `mapred.output.committer.class`, which would need this jar in jobs on other file systems, and deriving the output from the listed path, which a subclass can move. Still open: Spark 3.5 lists each partition separately; and stock version 2, Hive-format tables and the delete of a stock overwrite are not atomic.
- **Test.** `DefaultCommitterIT` (`no_extensions`, `hive`) and `ConcurrentChangeIT.stockCommitterOfVersion1PublishesAllTasksAtOneInstant`. With the hook in the working directory reverted, the failed overwrite of a session without extensions lost its files (`failed_path_overwrite` of `ConcurrentSparkJobsIT`). The tester's Hive script now stops at that refusal in its set-up, without a verdict.
- **Cost.** A dependency on the name of a private Hadoop class; if it changes, the commit is file by file again.
