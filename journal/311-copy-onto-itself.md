# A copy onto itself undid a concurrent call

ID: gateway 2. Found by: an independent tester (a model).

- **Symptom.** A metadata update reverted a put, restored a deleted file, or put a renamed file under both names.
- **Cause.** The copy committed a version that it had read earlier.
- **Fix.** It reads its source only after the guard of entry 310 has its timestamp, and any later change refuses it.
- **Test.** The copy cases of `GatewayRequestsIT.delayedRequestUndoesNoLaterCall`, which copy another key. The tester's script covers the copy onto itself.
- **Cost.** The copy answers 503 and is repeated.
