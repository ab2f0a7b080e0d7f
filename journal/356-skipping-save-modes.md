# `ignore` and `IF NOT EXISTS` judged by directories

ID: clients 2 and 4. Found by: an independent tester (a model).

- **Symptom.** An `ignore` job discarded its rows because a failed job had created its output. An `IF NOT EXISTS` job replaced a committed partition whose directory had existed at its start.
- **Cause.** A job creates the ancestors of its staging directory. Spark's deferred delete of an old directory overrode the rule to skip.
- **Fix.** A job skips only a path with a published file, or a partition that entered the catalog. It replaces an empty directory, and fails on any other.
- **Test.** `ConcurrentSparkJobsIT` (`ignore_beside_failed_job`, `if_not_exists_old_directory`).
- **Cost.** One recursive listing of the output in those modes.
