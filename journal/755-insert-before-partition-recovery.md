# An insert that was planned before a table's partitions reached the catalog hid its rows

ID: clients-d 3. Found by: an independent tester (a model).

- **Symptom.** The insert succeeded, and no other session read its new partition.
- **Cause.** Spark adds partitions only if the entry that the query resolved tracks them, and `saveAsTable` sets that field after it creates the entry.
- **Fix.** The commit fails if the current entry tracks partitions and the resolved one does not.
- **Test.** `ConcurrentSparkJobsIT` (`recovered_partitions`). Without the fix, the insert succeeded and its row was hidden.
- **Cost.** Such a session must run `REFRESH TABLE`. An insert that commits during the recovery itself can still need `MSCK REPAIR TABLE`.
