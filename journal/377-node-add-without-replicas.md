# `node add` succeeded with no replica moved

**ID:** replication 5. **Found by** an independent tester (a model).

**Symptom.** With one of three nodes down, `node add` exited 0, and the new node had 0 of its 14 replicas.

**Cause.** The planner moves no replica of a group that has a member down, and a topology without a move counted as complete.

**Fix.** An addition is complete only if the planner would give the node no further replica with all members up, apart from the failed ones.

**Test.** `TopologyPlannerTest.additionIsIncompleteWhileADownMemberBlocksItsMoves`.

**Cost.** The command waits until that member returns or `replication.rebuild-delay` has passed, and while the new node lacks disk space.
