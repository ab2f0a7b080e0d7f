# The restart rule stops a group that has a majority

**ID:** K21. **Found by** a model that read the manual and journals 032 and 301. Partly fixed.

## A member fails as a move starts

A new replica waited for every target node, because it might be a lost disk. If one of them failed first, the target had no majority, and one fault stopped the group.

**Fix.** A node marks a group as current while it has no replica of it, once every member has reported the node's own topology version to this process.
No later move can have begun then, so the node has nothing to forget. Its next replica of that group starts at once.

That left out the first moves to a node that had just been added or had rebooted, because the planner began them in the same step. So each node now reports the groups that it has not marked,
and the planner waits for the mark. Only a move that replaces a member that is down does not wait, since that member cannot agree.

**Tests.** `ReplicationIT.groupServesIfAMemberFailsAsAMoveStarts` and `TopologyPlannerTest.onlyARebuildStartsBeforeItsNewNodeIsExemptFromTheRestartRule`.
**Cost.** The first move starts a few pings later. Not measured.

## A reboot while another node is down: open

Nodes A, B and C hold a group, A is down, and B has rebooted. These histories leave B and C with identical disks and memory:

1. Nothing was written after B's and C's last entry. Serving is right.
2. A and B then committed a delete, and B returned with an earlier image of its disk. Serving lists the deleted file.

A majority cannot serve in the first and refuse in the second. The manual promises to survive one old disk, so the refusal stays.
`RestartRuleIT.rebootServesWithoutTheNodeThatIsDown` is marked as expected to fail.
