# `waitForPath` could return 10 s late

ID: a lead of entry 367. Found by: an independent tester (a model), from reading.

- **Symptom.** With a watch that is never answered, the call missed the 5 s of P63.
- **Cause.** A watch is not hedged, and its timeout was 10 s.
- **Fix.** Its timeout is 3.5 s, after which the hedged lookup runs.
- **Test.** `RetryTest.waitEndsWithinFiveSecondsIfItsWatchIsNeverAnswered`.
- **Cost.** Each waiter sends its own lookup about every 3.5 s. Under a merged parent, that is a LIST.
