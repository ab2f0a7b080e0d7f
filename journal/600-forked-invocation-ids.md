# Forked pyarrow workers' deletes and moves had no effect

ID: clients-b 1. Found by: an independent tester (a model).

- **Symptom.** A second forked worker deleted or moved a key that the first had also used. The call succeeded and the file stayed listed.
- **Cause.** The fix of entry 313 identifies a call by its `amz-sdk-invocation-id`. The AWS SDK for C++ takes that from a generator that a forked process inherits, so the second call looked like a retry. The source of the SDK for Rust has such a generator too; it was not run.
- **Fix.** The gateway ignores the invocation id of these two SDKs, which it knows by their `User-Agent`. Their `x-amz-client-token` still counts.
- **Rejected without being built.** Logging the attempt number would recognize the second worker's first attempt. If that attempt fails, its retry equals a retry of the first worker's call, and would again succeed without an effect.
- **Test.** `GatewayRequestsIT.forkedClientsWithOneInvocationIdMakeTwoCalls`.
- **Cost.** A retry of these SDKs is a new request, as it is on Amazon S3. After a lost reply it can replace or delete what another client wrote between its attempts.
