# A completion reported an unknown outcome as a refusal

ID: gateway 9. Found by: an independent tester (a model).

- **Symptom.** Without a quorum it answered 503, and applied later.
- **Cause.** The failure of the recovery lookup replaced the commit's.
- **Fix.** An unknown outcome is kept.
- **Test.** `IndexFailureTest.completionKeepsAnUnknownOutcomeIfItsLookupFails`. The tester's script has no verdict, because a completion that starts without a quorum now sends no mutation. In an adapted run, a paused store held the completion until the quorum was lost. It answered 500, and applied later.
- **Cost.** None.
