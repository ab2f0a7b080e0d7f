# A retried rename applied twice

ID: K16. Found by: a model that reviewed the documented limits; reproduced by an independent tester (a model).

- **Symptom.** The retry answered `NoSuchKey`, or moved a new source over the committed file.
- **Cause.** The client token was ignored.
- **Fix.** `RetryTokens` logs a hash of the user, the token and the arguments in the mutation's transaction, for 15 to 30 minutes. Puts, copies, completions and deletes had the same fault, and use `amz-sdk-invocation-id`. A retry without either header equals a new request.
- **Test.** `GatewayRequestsIT.retriedRenameAppliesOnce` and `retriedPutAndDeleteApplyOnce`.
- **Cost.** The token is usually in another partition, which makes an SDK's put or delete a two-phase commit. Not timed.
