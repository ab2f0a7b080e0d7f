# An `ignore` job fails beside another job's staging directory (open)

ID: P71. Found by: the journal (entry 356).

- **Symptom.** The job fails and publishes nothing, if its output was created while it ran and has entries but no published file.
- **Cause.** The job must publish exactly if no file is there at the instant of its commit. A batch can require an absent or an empty directory, and no other condition.
- **Options, from reading; none is safe.** Skipping loses the rows if the other job fails (entry 356). Merging lets two `ignore` jobs both publish. `_SUCCESS` as the condition misses jobs that write none.
  Replacing the directory deletes a concurrent commit. Moving the staging directory aside fails the open streams of its job.
- **Attempt, undone.** A build merged the job's files into an output without a published file. Beside a killed job's `_temporary/0`, the job then succeeded.
  Beside a running overwrite with the stock committer, both jobs succeeded and the output had the rows of both, which no serial order gives (one run each, PySpark 3.5.5).
- **Why the refusal stays.** A killed stock job and a running one leave the same entries. The first requires this job to publish, and the second forbids it, because that job's commit only adds files.
- **Test.** `ConcurrentSparkJobsIT.ignoreSucceedsBesideTheStagingDirectoryOfAnotherJob` is expected to fail.
