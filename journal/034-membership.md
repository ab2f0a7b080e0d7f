# Membership changes

**Problem.** SOFAJRaft changes one group's members, but three other things need to know them: a node that must create a replica,
`confirm`, which bypasses the library, and a restarted replica, whose log may be gone.

**Options, compared on paper.**

- Read the members from each group's log. That fails for the first and the third.
- Edit every node's settings and restart. Nodes would disagree during the restart, and a quorum could be counted over the wrong set.
- A versioned topology, committed in group 0 (chosen). A message carries the sender's topology if the receiver may lack it, and the
  receiver syncs it first. So a replica knows of every move that has an entry in its log, and `confirm` can require a majority of
  both the old and the new members while the move lasts.

**Cases that shaped it.**

- A new node's settings list the enlarged cluster, from which it would compute a placement of its own. Three new nodes could then
  found a second copy of a group among themselves. So a group's first election needs every founding node to answer with the same
  founder list. New nodes need no "join" flag that could be forgotten.
- A move whose destination dies cannot just be dropped, because the joint configuration may be in the log. `node remove` of the
  destination turns it into the opposite move. A move counts as finished only after an entry has been committed under the target
  configuration, so no later leader acts on the earlier plan.
- A new replica is an empty disk, so the restart rule would make it wait for the dead node that it replaces. The rule skips a node
  that an operator has removed, that is being replaced and that is unreachable. docs/internals/replication.md lists the fault that this leaves.
- SOFAJRaft 1.4.1 can miss that a new member of an idle group has caught up, so the leader appends empty entries during a move.

**Result.** ReplicationIT adds and removes nodes under write load, kills the coordinator and a destination during moves, and loses
no acknowledged write. `node replace` of a killed node in a nearly empty cluster moved 19 replicas in 8 s on a loaded machine.
Moves of large groups, and the errors that clients see meanwhile, have not been measured. 035-discovery.md has later runs, with zones.
