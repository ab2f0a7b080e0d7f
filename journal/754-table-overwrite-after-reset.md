# After `RESET`, a failed `saveAsTable` overwrite lost its table

ID: clients-d 2. Found by: an independent tester (a model).

- **Symptom.** On Spark 4.3, the table was gone if the session had read it and run `RESET`.
- **Cause.** `RESET` removed the default commit protocol, which was set once for each session.
- **Fix.** The check rule sets the defaults for each plan. The staged table of entry 750 would also keep the table.
- **Test.** `ConcurrentSparkJobsIT` (`overwrite_after_reset`). On Spark 4.3.0 it lost the table without both fixes.
- **Cost.** Three reads of the settings for each plan.
