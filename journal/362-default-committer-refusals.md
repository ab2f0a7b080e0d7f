# The default committer fails jobs that the stock one completes

ID: K38. Found by: the manual's own limits, and an independent tester (a model).

- **Symptom.** Without `_SUCCESS`, a job with Parquet named outputs was refused, and a failed job left those files in `OUTPUT/_temporary`.
- **Cause.** The job's own stock staging directory counted as another job's output.
- **Fix.** The commit and the abort delete the job's stock files first, and an empty output is replaced.
- **Side files without `_SUCCESS`.** Any entry in the output counted as another job's. Jobs without markers now flag each other at their setup, and an unflagged one fails only on `_SUCCESS` or a `part-*` file.
- **Two tasks that write one name.** The second task's commit was refused. With the default factory it now goes to its own directory, which the job commit merges. Replacing the file at once would lose it if that attempt were retried and no longer wrote it.
- **Still refused.** Side files named `part-*`, which look the same as the files of a job with another committer; side files without markers beside the staging directory of a killed job; and appends of over 250,000 files. None of these publishes a task's file.
- **Test.** `MultipleOutputsIT.filesInTheStockWorkPathAreCommitted`. `DefaultCommitterIT.jobWithASideFileAndNoSuccessMarkerCommits` and `tasksMayShareANameThatARetryNoLongerWrites` failed without their fixes.
  The open part is `jobWithASideFileThatIsNamedAsADataFileCommits`.
- **Cost.** Up to four listings for a job without markers, and one more directory and listing for every job.
