# A directory marker counted as a takeover

**ID:** core 3. **Found by** an independent tester (a model).

**Symptom.** A cleanup job deleted the ownership object and wrote the marker `.listguard/owners/`. The cluster stopped permanently.

**Cause.** Every key under that prefix counted as an owner.

**Fix.** Only a key that ends in an incarnation does, for the nodes and for `restore`.

**Test.** `BucketOwnershipTest.aDirectoryMarkerIsNoOwner`. **Cost.** None.
