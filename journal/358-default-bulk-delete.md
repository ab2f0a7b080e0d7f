# The default bulk delete acknowledged a file that reappeared

ID: clients 9. Found by: an independent tester (a model).

- **Symptom.** A direct write that the store did not list yet was listed after its delete.
- **Cause.** Hadoop's default implementation treats a `delete` that returns false as a success.
- **Fix.** For that caller, a missing path is deleted as S3's DeleteObject is. The class cannot be replaced without breaking Hadoop 3.3.
- **Test.** `ConcurrentChangeIT.defaultBulkDeleteCoversAnObjectThatTheStoreDoesNotListYet`.
- **Cost.** Three more index requests for a missing path.
