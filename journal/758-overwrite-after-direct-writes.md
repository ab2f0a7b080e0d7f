# An overwrite without the atomic committer fails just after a producer's writes (open)

ID: review-k 2. Found by: an independent tester (a model). It is a cost of the fixes of entries 543 and 750.

- **Symptom.** The job fails and changes nothing, although each of the producer's writes returned before it started. The earlier build succeeded.
- **Cause.** The job refuses to delete a file that was not listed when Spark asked for the delete, because that may be its own side file. The store's lag makes an older file look the same.
- **Not built.** Ignoring a file whose modification time precedes the job would compare the store's clock with the driver's, and a renamed side file keeps an old time. Either error would delete a file of a successful job.
  The fixes stay, because the bugs that they removed lost tables.
- **Test.** `DirectorySnapshotIT.earlierWritesThatTheStoreListsLateFailNoOverwrite` is expected to fail.
