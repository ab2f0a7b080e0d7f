# A reversed replica move waited for a lost node

ID: core-d 1. Found by an independent tester (a model).

- **Symptom.** A node was lost, and its replacement failed just as a group had adopted it. The group stayed at two replicas for good, even after the replacement returned. `node replace` and `node remove` hung, and three such groups stopped every move.
- **Cause.** The planner reversed the move once, towards the lost node. Raft cannot add a node that does not catch up, and a reversed move was never planned again.
- **Fix.** A group's leader reports a failed change of its Raft configuration. If a reversed move has such a report, and its destination is down and has failed or is leaving, it is reversed again. One of the two ends is already the Raft configuration, so that one settles, and an ordinary rebuild follows.
- **Rejected without being built.** Never reversing towards a node that is down leaves the move stuck if Raft has not yet adopted the replacement. Reversing without the report could alternate faster than a move settles.
- **Test.** `TopologyPlannerTest.rebuildEndsAfterItsNewNodeFailsToo` failed before the fix. The tester's script passes twice in each of its three modes.
- **Cost.** One number for each group in a node's state report.
