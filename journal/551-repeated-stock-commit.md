# A repeated stock job commit lost files

ID: clients-b 3. Found by: an independent tester (a model). The fix of entry 349 caused it.

- **Symptom.** After an outage failed a `commitJob`, its repeat succeeded with 90 of 100 files.
- **Cause.** The first call had collected ten tasks under `_temporary`, which the next commit skips and deletes.
- **Fix.** They are collected in a sibling of the tasks. Its name is fixed, so that a delayed batch of the first call cannot move files to a directory that the repeat has already emptied.
- **Test.** `ConcurrentChangeIT.repeatedStockCommitPublishesTheFilesThatTheFailedOneCollected`. It failed with the fix reverted. The tester's script failed before the fix and passes with it.
- **Cost.** None.
