# A replaced task attempt published its empty directories

ID: P69. Found by: the journal (entry 348).

- **Symptom.** A partition that only a failed attempt had written appeared as an empty directory.
- **Cause.** The retry deleted that attempt's files only.
- **Fix.** Once the job is sealed, its commit deletes the empty ancestors of those files. No task can add a file by then.
- **Test.** `AtomicCommitterIT.retryReplacesAnAttemptThatCommittedWithoutReportingSuccess`. It failed with the fix reverted.
- **Cost.** One listing for each job commit, and one read for each replaced attempt.
- **The promise's other clause.** P69 says both that the first attempt to commit wins and that failed attempts publish nothing. An attempt can commit and then be declared failed, so both cannot hold.
  Keeping the first lost and duplicated a quarter of a job's rows (entry 348), so the second is kept.
  No committer can keep both. It gets the same calls, a commit of attempt 0 and then the setup and commit of attempt 1, whether the engine accepted attempt 0 or lost its executor.
  In the first history attempt 0 must stay, and in the second it must be replaced. Spark and MapReduce let a second attempt commit only in the second.
  `AtomicCommitterIT.firstAttemptWinsOverASpeculativeOneThatStartsAfterItsCommit` asserts the first, and is expected to fail.
