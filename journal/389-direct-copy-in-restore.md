# A restore moved a producer's copy of a file to lost+found

**ID:** operator 14. **Found by** an independent tester (a model).

**Symptom.** A producer had copied a file with CopyObject, into an authoritative directory. The restore removed the copy from its key.

**Cause.** CopyObject keeps user metadata, and so the reconciler's stamp.

**Fix.** A stamped object from before the backup is the cluster's only if the backup has an ownership row or a claim for its key. Binding the stamp to its key would not cover existing objects.

**Test.** `RestoreTest.aProducersCopyOfAFileStaysAtItsKey`. **Cost.** None.
