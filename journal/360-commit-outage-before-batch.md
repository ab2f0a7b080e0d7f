# A job commit was not retried if an outage began before its batch

ID: clients 13. Found by: an independent tester (a model).

- **Symptom.** A 30 s outage failed the job after one client timeout.
- **Cause.** Only an unknown outcome started the retries.
- **Fix.** Every unanswered request does. An unchecked exception while a batch may be in flight now also ends as `OutcomeUnknownException`; that case comes from reading and has no test.
- **Test.** `UnknownCommitOutcomeIT.commitOutlastsAnOutageBeforeItsBatch`.
- **Cost.** A task or job commit may wait nine minutes before it fails.
