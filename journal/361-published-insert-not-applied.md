# A published insert failed as "not applied"

ID: clients 3. Found by: an independent tester (a model).

- **Symptom.** An outage just after the commit made `INSERT INTO` throw `NotAppliedException`, so a retry would have doubled the rows.
- **Cause.** Spark lists the table after the commit, and passes on the failure of that listing.
- **Fix.** The commit marks the running query (`PublishedQuery`). Its later unanswered calls throw an `OutcomeUnknownException` that says that the job was published.
- **Test.** `DefaultCommitterIT` (`outage_after_commit`). The tester's script passes, adapted to the marker's new name.
- **Cost.** None. Those calls are not retried for longer than any other.
