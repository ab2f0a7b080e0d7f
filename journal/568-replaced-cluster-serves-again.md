# A replaced cluster served its old index again

**ID:** tools-b 5. **Found by** an independent tester (a model).

**Symptom.** An empty object was written at a replaced cluster's ownership key, as `restore` advises for [a predecessor's backup](391-backup-of-other-bucket.md). That cluster still ran. It listed a deleted file and acknowledged a rename.

**Cause.** The ownership check accepted the cluster's own object before it read the row that records a takeover, and a running node never read that row again.

**Fix.** The row comes first, and a node that sees a takeover no longer counts itself as confirmed. A cluster that missed the takeover has no such row,
so it also stops if another ownership object names it as a predecessor.

**Test.** Both cases of `BucketOwnershipTest.aReplacedOwnerStaysStoppedWhenAnObjectIsWrittenAtItsKey` failed before the fix.

**Cost.** While another ownership object is listed, each check reads the index and that object.
