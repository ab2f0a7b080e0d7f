# Store connections leaked, and the wait for one had no timeout

ID: connectors 10. Found by: an independent tester (a model).

- **Symptom.** 60 interrupted reads retained 59 sockets. With 256 open streams, the next read did not end in 100 s.
- **Cause.** An interrupted read abandoned its transfer. The pool checked its queue's timeout only on another event, and used a full event loop while others had room.
- **Fix.** The abandoned transfer is closed, the queue has a timer, and a request avoids a full loop.
- **Test.** `ClientFailureIT.interruptedReadClosesItsTransfer` and `HttpConnectionPoolTest`.
- **Cost.** None measured.
