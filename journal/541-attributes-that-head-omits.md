# A rename's copy lost a KMS context and an unreadable lock

ID: K5. Found by: the journal (entries 161 and 413).

- **Symptom.** The copy of a renamed object lacked its producer's encryption context, or its retention and legal hold, and the source was deleted.
- **Cause.** HEAD omits the context on Amazon S3, and the lock for a caller without the permissions. Both look like an object without them.
- **Fix, lock.** Once a HEAD has returned a version id, the node asks for the source's retention and legal hold. After a 403 the source stays, and `await-converged` names the permissions.
- **Fix, context.** The documentation of CopyObject says that the source's context is not copied, and no request returns it. So an SSE-KMS object whose context neither the entry nor HEAD gives stays at its key, and is named.
  `reconciler.assume-no-kms-context` states that no producer sends one.
- **Regression.** The first version also refused a client's streamed upload, which has a second ETag and no stamp. `GatewayAttributesIT` showed it, and `CopyAttributesTest.streamedKmsUploadConverges` covers it.
- **Test.** `CopyAttributesTest.adoptedObjectWhoseEncryptionContextIsUnknownStays` and `noCopyIsPlannedIfAnAttributeCannotBeRead`, and `StoreVariationsTest.onlyADeniedLockOfAVersionedObjectIsUnknown` against a mock.
  Amazon S3 was not run. Five tests whose producers use a KMS key without a context now set the new setting, and so does `GatewayFixture`.
- **Cost.** In a versioned bucket, two more requests for each copy of a renamed object, and two more permissions. In a bucket that encrypts with KMS by default, producers' files that are renamed
  stay readable at their old keys until the setting is set, and a producer that reuses such a key can destroy the file.
  `CopyAttributesTest.renamedKmsObjectWithoutAContextConverges` is expected to fail (K25).
