# Renaming a partition whose column has an uppercase letter hid its rows

ID: clients-c 8. Found by: an independent tester (a model).

- **Symptom.** With a Hive metastore, the files ended in `Day=b/day=b/`, and the partition read as empty.
- **Cause.** Spark creates `Day=b` and then renames `day=b` to it. The file system follows HDFS, and moved the source into that directory.
- **Fix.** If `HiveExternalCatalog` renames a directory to a name that differs only in case, the rename replaces an empty destination.
- **Test.** `ConcurrentSparkJobsIT` (`renamed`). It had no rows without the fix.
- **Cost.** A dependency on the name of that class.
