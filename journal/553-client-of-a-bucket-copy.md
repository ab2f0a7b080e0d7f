# A client of a copy of the bucket destroyed a file

ID: clients-b 5. Found by: an independent tester (a model).

- **Symptom.** An overwrite was acknowledged with its bytes in a replica of the bucket, and the old version was deleted.
- **Cause.** The check of entry 359 looked for the ownership object, which a copy has too.
- **Fix.** A client with another endpoint writes an empty object under its lease, and uses no lease until an index node has found that object in its own store.
- **Test.** `ClientFailureIT.clientOfACopyOfTheBucketCommitsNothing`. It failed with the fix reverted. The tester's script failed before the fix and passes with it.
- **Cost.** One PUT and one HEAD for each such client, which waits until the store shows the object. It no longer reads `.listguard/owners/`. A refused client leaves its empty objects in the other bucket.
