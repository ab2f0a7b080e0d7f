# The one-batch stock commit failed jobs that used to complete

ID: review-b 2. Found by: an independent tester (a model).

- **Symptom.** A job failed if its batch exceeded 64 MiB, or a file and a directory had one name.
- **Cause.** The fix of entry 349 checked only the number of paths.
- **Fix.** After such a refusal, the stock committer's own merge publishes the remaining files.
- **Test.** `ConcurrentChangeIT.stockCommitterCompletesAJobThatFitsNoBatch` and `stockCommitterReplacesAFileOrDirectoryOfTheOtherType`. Both failed with the fix reverted.
- **Cost.** Those jobs are published file by file, as before entry 349.
