# An interrupted call kept using the caller's array

ID: connectors 5. Found by: an independent tester (a model).

- **Symptom.** 79 of 80 interrupted puts committed bytes that they were never given, and 14 of 80 later reads had wrong bytes.
- **Cause.** The blocking call returned while its request went on using the array.
- **Fix.** The blocking `put` and positioned read use a private buffer. `putAsync` does not commit once its future is cancelled. An interrupted Hadoop mutation throws `OutcomeUnknownException`, as documented, and no longer `InterruptedIOException`.
- **Attempts and limits.** The first test hung: the first call of a JVM starts Netty's timer, which seems to clear a pending interrupt. The tests now make one call first.
- **Test.** `ClientFailureIT`: `interruptedPutDoesNotReadTheArray`, `cancelledPutIsNotCommitted`, `interruptedPositionedReadDoesNotWriteTheArray`, `interruptedHadoopMutationHasAnUnknownOutcome`.
- **Cost.** One copy of the bytes in each of those calls.
