# index 4: An acknowledged delete of an empty directory left it listed

An independent tester (a model) found it on real processes. `deleteObjectAsync("/d/")` returned true just after the delete of the last child through another node, and `/d` stayed.

**Cause.** A first attempt plans at the node's last timestamp. There it still saw the child, so it only changed the marker state, and "has a child" is no condition of a commit.

**Fix.** A marker's delete is planned at a timestamp taken after its arrival. Making one child a condition was rejected on paper: a client that deletes a prefix in key order would keep deleting that child.
The planner's other reads are conditions of the commit, or lead to a refusal, which is never logged from a stale timestamp.

**Test.** `StaleStateTest.markerDeleteSeesTheAcknowledgedDeleteOfTheLastChild`.

**Cost.** One timestamp round for each delete of a marker.
