# The default committer fails jobs that the stock one completes

ID: K38. Found by: the manual's own limits, and an independent tester (a model).

- **Symptom.** Without `_SUCCESS`, a job with Parquet named outputs was refused, and a failed job left those files in `OUTPUT/_temporary`.
- **Cause.** The job's own stock staging directory counted as another job's output.
- **Fix.** The commit and the abort delete the job's stock files first, and an empty output is replaced.
- **Side files without `_SUCCESS`.** Any entry in the output counted as another job's. Jobs without markers now flag each other at their setup, and an unflagged one fails only on `_SUCCESS` or a `part-*` file.
- **Two tasks that write one name, undone.** An attempt published one of the two files, as the stock committer does. A job then succeeded without a committed task's file, so the second task's commit is refused again (`DefaultCommitterIT.taskThatWouldReplaceAnotherTasksFileFails`). That test failed when the task commit was changed to replace files.
- **Still refused.** Side files named `part-*`, which look the same as the files of a job with another committer; side files without markers beside the staging directory of a killed job; and appends of over 250,000 files. None of these publishes a task's file.
- **Test.** `MultipleOutputsIT.filesInTheStockWorkPathAreCommitted`. `DefaultCommitterIT.jobWithASideFileAndNoSuccessMarkerCommits` failed without its fix.
  The open part is `jobWithASideFileThatIsNamedAsADataFileCommits`.
- **Cost.** Up to four listings for a job without markers.
