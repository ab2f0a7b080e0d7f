# An overwrite whose partition the metastore rejects leaves its table empty (partly open)

ID: clients-d 5. Found by: an independent tester (a model).

- **Symptom.** With a partition value of 300 characters, `INSERT OVERWRITE` failed, and the table had neither its old rows nor its new ones.
- **Cause.** Spark adds the partitions to the catalog after the job commit, and Hive's schema limits a value to 256 characters.
- **Fix.** Before the commit, `PartitionCheck` adds each partition whose name has over 255 characters to a temporary copy of the entry. So a metastore with a higher limit still accepts the job.
- **Rejected from reading.** Adding the partitions to the table itself before the batch makes a concurrent `IF NOT EXISTS` job skip its write, even if this job then fails. Checking every partition would need the right to create a table for each insert.
- **Test.** `ConcurrentSparkJobsIT` (`rejected`, and `long_partition` for a catalog that accepts the name). Without the check, the table had no rows.
- **Cost.** One glob of the staged output for each partitioned job, and a temporary table for a job with such a name.
- **What remains.** The metastore can reject a short name, or be down, after the commit, and the two have no common transaction. The new files are then in place.
  `ConcurrentSparkJobsIT.overwriteWhosePartitionTheMetastoreForbidsKeepsTheOldRows` is expected to fail.
