# An insert into a dropped or renamed table succeeded, and its rows were in no table

ID: clients-c 1 and 2. Found by: two independent testers (models), the first from reading.

- **Symptom.** The insert succeeded and created the table's old directory again. The same happened after `SET LOCATION`, and an insert beside a `saveAsTable` overwrite in another format added a wrong row or made the table unreadable.
- **Cause.** The atomic committer stages beside the output, so a drop or rename does not take its files away, and the commit checked only partitions.
- **Fix.** After it has planned its batch, the commit compares the table's entry with the one that the query resolved: location, format, buckets, partition columns and leading data columns.
  A drop or rename that follows this check either makes the batch conflict, or takes the published files along.
- **Gaps in the first version.** An independent tester (a model) changed only a table's options or Hive storage format (review-h 1), and added the inserted partition at another location (review-h 4).
  The commit now compares the options, serde and input format too, and refuses a written partition whose entry names another directory. `changed_options` and `relocated_partition` succeeded without that.
- **Test.** `ConcurrentSparkJobsIT` (`dropped_table`, `renamed_table`, `moved_table`, `reformatted_table`). All four inserts succeeded without the fix. `recreated_table` and `added_column` must still succeed.
- **Cost.** Two more catalog calls for each insert, and one more listing of its partitions. A session that caches an outdated definition must run `REFRESH TABLE`. Tables that only a catalog plugin has are not checked.
