# A second new cluster stopped the first

**ID:** core 4, K6. **Found by** an independent tester (a model), and by a model that read journal 191.

## Two first starts within a lag bound

**Symptom.** Both clusters served, and then both refused, also after the second was stopped.

**Cause.** Each yielded to any other ownership object.

**Fix.** A new cluster's object has, as user metadata, a store time that precedes all its writes. A cluster ignores an object whose time is later than its own object's date.
Comparing the two dates was rejected: several nodes write the object, so each cluster could see itself as the earlier. Clusters that start within a few seconds still both stop.

**Test.** `BucketOwnershipTest.aNewClusterYieldsOnlyToOneThatMayHaveStartedFirst`. **Cost.** One HEAD for each other ownership object in a check.

## A first start soon after the owner's object was deleted

**Partial fix.** A cluster that has never served refuses a bucket with staging objects, so it cannot replace an owner that has staged files. It can then also
restore into a bucket whose ownership object is missing. The test is `aLatecomerThatFindsStagingObjectsDoesNotReplaceTheOwner`.

**Open.** With no object listed under `.listguard/`, a guarded bucket and an unguarded one give the same answer to every request, and the manual promises to serve the second at once.
Only a wait of about five lag bounds at every first start would tell them apart. Letting the owner win later would lose the newcomer's acknowledged writes instead.
`aLatecomerDoesNotReplaceAnIdleOwner` is marked as expected to fail.
