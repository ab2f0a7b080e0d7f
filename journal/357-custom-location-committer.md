# An overwrite with a custom location failed and emptied its table

ID: clients 5. Found by: an independent tester (a model).

- **Symptom.** Without `_SUCCESS` markers, a JSON overwrite was refused after Spark had deleted the old files.
- **Cause.** The protocol stepped back, but the default factory then chose the atomic committer, which took Spark's own staging directory for another job.
- **Fix.** The default factory keeps the stock committer for such a command.
- **Test.** `DefaultCommitterIT` (`custom_location`, JSON).
- **Cost.** None.
