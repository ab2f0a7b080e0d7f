# A cluster with fewer nodes than `cluster.replicas` could not add a node

**ID:** replication 4. **Found by** an independent tester (a model).

**Symptom.** On a cluster of one node, `node add` never ended.

**Cause.** Each node caps the replica count by its own `cluster.peers`, and the result is in the cluster's fingerprint. The new node had two peers, and refused the founder.

**Fix.** `cluster configure-node` writes the cluster's actual replica count into the new node's settings. A file that is written without that command must set it too.

**Test.** `ClusterPlanTest` fails without the fix, and the tester's script passes. **Cost.** None.
