# An overwrite left a deleted partition in the catalog

ID: clients-c 3. Found by: an independent tester (a model).

- **Symptom.** A partition that another job added during `INSERT OVERWRITE` lost its files and stayed in the catalog. A later `IF NOT EXISTS` backfill of it wrote nothing.
- **Cause.** The commit replaces the directory as it is then, and Spark drops only the partitions that it saw at the start.
- **Fix.** After the commit, the committer drops the entries that appeared under a replaced directory and have no directory now. If that fails, it throws an `OutcomeUnknownException` which says that the job is published.
- **Test.** `ConcurrentSparkJobsIT` (`added_partition`). It failed without the fix.
- **Cost.** One lookup and one catalog call for each such partition.
