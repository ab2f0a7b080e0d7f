# A subclass of the stock committer published no rows

ID: clients-b 2. Found by: an independent tester (a model). The fix of entry 349 caused it.

- **Symptom.** A job that staged outside its output succeeded with only `_SUCCESS` and a marker.
- **Cause.** For an absent output, the stock committer renames the marker's whole directory, so the file system never saw the marker's rename.
- **Fix.** The rename of that directory publishes the tasks too.
- **Test.** `ConcurrentChangeIT.stockCommitterThatStagesElsewherePublishesToAnAbsentOutput`. It failed with the fix reverted. The tester's script failed before the fix and passes with it.
- **Cost.** None.
