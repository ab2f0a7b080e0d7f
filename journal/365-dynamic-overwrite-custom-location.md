# A dynamic overwrite with a custom location still failed

ID: review-b 3. Found by: an independent tester (a model).

- **Symptom.** Without `_SUCCESS` markers, the job was refused.
- **Cause.** Spark gives the committer factory its `.spark-staging-*` directory, for which entry 357's check found no command.
- **Fix.** The check uses that directory's parent.
- **Test.** `DefaultCommitterIT` (the third `custom_location`). That job was refused with the fix reverted.
- **Cost.** None.
