# A node with another bucket's settings adopted that bucket

**ID:** operator 10. **Found by** an independent tester (a model).

**Symptom.** Nodes ran for 30 s with a `store.endpoint` whose bucket was empty. They listed no files, and imported a renamed directory as empty, permanently.

**Cause.** A bucket without an ownership object counted as the cluster's own, whose object had been deleted.

**Fix.** `BucketLocations` records the bucket and endpoint with which the cluster first served, and each pair at which a node saw the ownership object. Elsewhere a missing
object stops the node, and another cluster's object is no takeover. Comparing the settings alone was rejected, because endpoints change, and may differ between nodes.

**Test.** `BucketOwnershipTest.aNodeWithAnotherLocationServesOnlyIfTheOwnershipObjectIsThere`.

**Cost.** If the object is missing at the upgrade, or when the endpoint changes, the operator must write an empty one. In a new cluster, a node with another endpoint
refuses clients for up to a lag bound. A complete copy of the bucket is still accepted.
