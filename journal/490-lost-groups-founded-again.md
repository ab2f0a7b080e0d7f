# Nodes with empty disks founded their groups again

**ID:** tools 13. **Found by** an independent tester (a model).

**Symptom.** Three of five nodes restarted with empty disks. `status` said "Available", and `ls` answered "No such file" for an acknowledged table.

**Cause.** The restart rule asked only a group's own members. If all were empty, the group looked new. If two were, the third was trusted although it could lag.

**Fix.** The topology, which every node syncs, lists the groups that have had a leader. If a quorum of such a group waits with empty logs, those replicas
do not start, and `status` recommends a restore. The sequencer's registered terms, which the tester suggested, would not cover the loss of the sequencer's own group.

**Test.** `ReplicationIT.groupThatLostAMajorityOfItsDisksDoesNotServe`. Before the fix it read an acknowledged row as absent.
`nodesAreAddedRemovedAndReplacedUnderLoad` relied on a test cluster that never committed a topology. Its check that waiting nodes found no group is now also `nodesThatWaitToBeAddedFoundNoGroup`.

**Cost.** A group that lost two of three disks no longer continues from the third. The topology has one more field. The loss is not detected if the disks are rolled back instead of emptied,
or are lost before the topology has recorded the group's first leader.
