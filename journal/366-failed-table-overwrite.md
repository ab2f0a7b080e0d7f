# A failed `saveAsTable` overwrite lost the table

ID: K2. Found by: the journal (entry 180).

- **Symptom.** After the job fails, the table no longer exists.
- **Cause.** In Spark 3.5.5, `DataFrameWriter.saveAsTable` calls `catalog.dropTable` directly and only then plans the write, so no rule or commit protocol can defer the drop.
- **Options, from reading; none was built.** Refusing the drop's delete would fail every such overwrite. Restoring the table needs a failure callback: the committer's abort misses
  a failure before the job is set up, and a query listener is asynchronous, so it would race with the user's retry. Neither helps after a killed driver.
- **Test.** Entry 540 has the fix and its tests.
