# A vectored read wrote to its buffer after `close()`

ID: a lead of entry 367. Found by: an independent tester (a model), from reading.

- **Symptom.** A caller that closes its stream after one range fails, and returns the buffers to a pool, could get this file's bytes in another read.
- **Cause.** The store's reply was written straight to the caller's buffer.
- **Fix.** It is received in a private buffer, and copied only while the stream is open.
- **Test.** `ClientFailureIT.vectoredReadChangesNoBufferAfterClose`. It failed with the fix reverted.
- **Cost.** One copy, and heap for each range in flight. A range that is unfinished at `close()` now fails.
