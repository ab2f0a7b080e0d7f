# A `saveAsTable` overwrite succeeded with an empty table after another driver's drop

ID: a lead of clients-c. Found by: an independent tester (a model), from reading.

- **Symptom.** One job overwrites a managed table in place. Between its commit and its new entry, another driver drops the table, as an overwrite with another `path` does. The first job succeeded, and its table had no directory.
- **Cause.** The overwrite checked that its output still exists only if it found an entry to replace.
- **Fix.** Every atomic overwrite checks that before it creates its entry.
- **Test.** `ConcurrentSparkJobsIT` (`dropped_before_new_entry`). It succeeded, with an unreadable table, without the fix. A first version with a partitioned table failed anyway, so it showed nothing.
- **Cost.** One lookup. A metastore has no lock, so another driver's drop can still delete the directory just after the check.
