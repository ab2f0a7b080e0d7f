# An insert between an overwrite's files and its entry mixed two formats

ID: review-h 3. Found by: an independent tester (a model).

- **Symptom.** `saveAsTable` replaced a Parquet table by one of another format. An insert committed just after the new files appeared. Both succeeded, and the table had files of both formats.
- **Cause.** The overwrite replaces the directory before the entry, so the insert's check (entry 650) still finds the old entry.
- **Fix.** An overwrite that changes the definition puts an empty directory (`RedefinitionMarker`) in the old and in the new directory, and deletes it once its entry exists. An insert that sees it fails.
  An insert can also pass that check and then be delayed. So its batch deletes a flag in its own staging directory, and the overwrite deletes all such flags after it has created its marker. That batch then conflicts, and the insert checks again.
- **Regression.** The first version named the marker for its thread. After a shuffle, Spark 4 commits in another thread, so the marker stayed and every later insert failed (review-k 1, found by an independent tester, a model).
  The name is now that of the driver and the statement. On Spark 4.3.0, the insert that follows `insert_before_new_entry` failed without this.
- **Test.** `ConcurrentSparkJobsIT` (`insert_before_new_entry`) had a null row without the fix. `AtomicCommitterIT.insertThatPassedItsCheckBeforeARedefinitionPublishesNothing` covers the flag, and failed with its delete removed from the batch.
- **Cost.** Two more calls for each insert into a catalog table. A driver that is killed during its commit leaves the marker, and inserts fail, naming it, until the overwrite is repeated or the marker is deleted.
  Inserts with the stock committer or through Hive make no check.
