# An insert into a dropped partition succeeded, and its rows were hidden

ID: connectors 8, clients 6. Found by: two independent testers (models).

- **Symptom.** The insert succeeded and the table never showed its rows, if the partition was empty or the statement was a multi-insert.
- **Cause.** The check compared directories, which an empty partition may lack, and was skipped if several commands write the table.
- **Fix.** It compares the catalog's partitions too, for every command of the statement.
- **Test.** `ConcurrentSparkJobsIT` (`dropped_empty_partition`, `dropped_multi_insert`). The second passes without the fix on Spark 3.5. On Spark 4.3.0 it failed with the fix reverted, so only the profile `spark` detects that bug.
- **Cost.** Two catalog listings for each insert into a partitioned table.
