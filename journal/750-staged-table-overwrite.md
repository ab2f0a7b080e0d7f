# A failed `saveAsTable` overwrite in Hive format, or with another committer, lost the table

ID: K2. Found by: the journal (entry 540).

- **Symptom.** After the job failed, the table and its files were gone.
- **Cause.** Hive's command creates its entry before it writes, and another committer writes into the old directory. So the drop could not be deferred.
- **Fix.** When the command asks whether its table exists, `StagedTable` runs a copy of it under another name, in a directory beside the table. One batch then replaces the directory, and the entry and its partitions follow.
  The original command is switched to the mode `Ignore`, and returns. A write that adds to an external location is not staged; only its entry is.
  The batch is refused if a file appeared in the table meanwhile, because the job may have written it as a side file (entry 543).
- **Rejected from Spark's source.** Renaming the old table aside needs a callback after the write, and Hive's command makes none. Hive's own table rename chooses the new directory itself.
- **Test.** `ConcurrentSparkJobsIT` (`to_hive` on Spark 3.5.10, and `stock_table` on 3.5.10, 4.1.2 and 4.3.0). Without the fix, both lost their table. Hive format was not run on Spark 4.
- **Cost.** One more table is created and dropped, and the old directory is listed twice. The fix sets a private field of Spark's command. An overwrite fails if an insert commits while it runs, or if it writes side files straight to the table.
- **What remains.** Spark still drops first for a data source that is not a file format, which may record its own location; for a token that cannot write beside the table; and for a write that would keep the old table's files inside its `path`.
  A refusal would fail every such overwrite, also those that succeed today. `ConcurrentSparkJobsIT.failedSaveAsTableOfAnotherLibraryKeepsTheOldTable` is expected to fail.
