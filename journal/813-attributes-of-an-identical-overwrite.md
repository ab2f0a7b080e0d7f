# A direct overwrite with the same bytes keeps the earlier attributes

ID: P79, open. Found by a model that compared guarantees.md with the promises.

- **Symptom.** A producer writes a client's file again with the same bytes and other attributes. ListGuard shows the earlier ones without a time limit.
- **Cause.** The entry has the attributes, and only a read that fails on the ETag makes the index look at the store.
- **Not tried.** Each read of attributes would need a HEAD.
- **Test.** `FallbackCopyTest.clientsFileShowsTheAttributesOfADirectRewriteOfItsBytes` is expected to fail.
