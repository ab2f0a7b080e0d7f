# Reused settings files formed no cluster after a `node replace`

**ID:** tools 10. **Found by** an independent tester (a model).

**Symptom.** After the restore procedure's step 2, the new cluster never had a quorum.

**Cause.** The step omitted `cluster.peers`. A membership change is stored in the data directories, so the files differed and named the removed node.
Correcting them had no effect, because each node had stored its first list of founders.

**Fix.** The step and the nodes' error name `cluster.peers`. A node recomputes topology version 0 at each start until it has a term. The nodes cannot infer the members: with empty disks, a removed node looks like one that has not started.

**Test.** `TopologyStoreTest.peersCanBeCorrectedOnlyUntilTheClusterIsFounded`. The tester's script passes on real processes since it was adapted to the new step.

**Cost.** None.
