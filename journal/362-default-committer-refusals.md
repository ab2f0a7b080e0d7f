# The default committer fails jobs that the stock one completes

ID: K38. Found by: the manual's own limits, and an independent tester (a model).

- **Symptom.** Without `_SUCCESS`, a job with Parquet named outputs was refused, and a failed job left those files in `OUTPUT/_temporary`.
- **Cause.** The job's own stock staging directory counted as another job's output.
- **Fix.** The commit and the abort delete the job's stock files first, and an empty output is replaced.
- **Attempts and limits.** Still refused: side files written straight to the output without `_SUCCESS` or named `part-*`, which look the same as a second run of the job; two tasks that write one name, of which the stock committer drops one; and appends of over 250,000 files. None of these publishes a task's file.
- **Test.** `MultipleOutputsIT.filesInTheStockWorkPathAreCommitted`. The open part is `DefaultCommitterIT.jobWithASideFileAndNoSuccessMarkerCommits`.
- **Cost.** Two listings for such a job.
