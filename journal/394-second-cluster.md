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

**Open: no fix exists.** A new cluster gets the same answer to every store request, for any length of time, in two histories:

1. No cluster has guarded the bucket. It must serve, at once (P24).
2. An owner has acknowledged a delete that the bucket has not followed, its object was deleted, and it is stopped or cannot reach the store. The new cluster must refuse, or it lists the deleted file.

A wait at the first start would detect only an owner that runs and reaches the store, and would break P24. A second ownership object can be deleted like the first.
Letting the owner win later would lose the newcomer's acknowledged writes instead.
`aLatecomerDoesNotReplaceAnIdleOwner` is marked as expected to fail.
