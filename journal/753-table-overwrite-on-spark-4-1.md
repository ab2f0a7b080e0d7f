# On Spark 4.1, a failed `saveAsTable` overwrite lost its table

ID: clients-d 1. Found by: an independent tester (a model).

- **Symptom.** After the job failed, the table and its directory were gone.
- **Cause.** That version drops the table in `SaveAsV1TableCommand`, and the drop was deferred only for `DataFrameWriter`.
- **Fix.** It is deferred for that caller too.
- **Test.** `ConcurrentSparkJobsIT.jobsAreSerializableOnSpark41`, in the profile `spark`, which CI does not run. Its `failed_table_overwrite` lost the table without the fix.
- **Cost.** None.
