# A job published an attempt that Spark had declared failed

ID: clients 1. Found by: an independent tester (a model).

- **Symptom.** After executors died between a task commit and its report, a successful job had 2,444 of 10,000 rows missing and 2,444 twice.
- **Cause.** The first attempt to commit won, and its retry reported success without publishing. Spark also registered the retry's partitions and not the winner's.
- **Fix.** A task's commits are numbered, and each marker lists its files. An attempt replaces, in one batch, the commit that existed when it started. It fails if another attempt has committed since, so a paused attempt cannot replace its retry.
- **Attempts and limits.** Failing a loser only if its partitions differ was built first, and misses different rows in one partition. Letting the highest attempt number win lets a paused speculative attempt replace the one that reported success.
- **Test.** `AtomicCommitterIT.retryReplacesAnAttemptThatCommittedWithoutReportingSuccess`.
- **Cost.** For each task, one small object in the store, one listing and two lookups. A retry may wait for the store's lag to read the marker. A replaced attempt's emptied directories are published.
