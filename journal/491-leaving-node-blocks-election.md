# A leader's failure at the end of a move left its group without a leader

**ID:** core 2. **Found by** an independent tester (a model).

**Symptom.** One kill during `node replace` made the cluster unavailable, although three of four nodes ran.

**Cause.** Only the leaving node had the new configuration entry. The others were in the joint configuration and needed its vote, which it refused because its log was longer.
SOFAJRaft's `NodeImpl.electSelf` does not let a node campaign outside its last configuration.

**Fix.** A leader does not send a node an uncommitted configuration of its term that excludes the node. Entries of earlier terms are exempt: a new leader knows no commit index,
and a new member must receive the configurations that predate it.

**Test.** `ReplicationIT.groupElectsALeaderIfOneFailsAsAMoveEnds`. Before the fix no write succeeded within a minute.

**Cost.** During a move, the leader scans the headers of the entries that it sends. This was not measured.
