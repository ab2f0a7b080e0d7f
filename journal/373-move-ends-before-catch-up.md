# A replaced node deleted its rows before the new node had them

**ID:** the first lead of the replication report. **Found by** an independent tester (a model), who saw it once.

**Symptom.** `node replace` returned, and the old node deleted its rows, 3 s before the new node had its snapshot. The group had two copies meanwhile.

**Cause.** SOFAJRaft counts a member within 1,000 entries of the log's end as caught up, even with an empty log. The move then needed only a majority.

**Fix.** `MoveDriver` settles a move only when each new member reports that it has synced an entry that follows the change. A reversed
move does not wait for a node that is down, because it could never end otherwise.

**Test.** `ReplicationIT.replacedNodeKeepsItsRowsUntilTheNewNodeHasThem` throttles the snapshot, and fails without the fix.

**Cost.** Each move takes at least one more tick of 100 ms.
