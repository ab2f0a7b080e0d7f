# One lost disk could lose writes during a removal or a rebuild

**ID:** K8. **Found by** a model that read the manual's list of faults that are not survived.

**Cause.** The restart rule skipped an unreachable node in two cases.

1. Any replica skipped a node that was being removed. That node could hold the only other copy of a write that the replica had forgotten.
2. A new replica skipped a failed node. If that node still led the group, it could count an acknowledgement that the new replica had forgotten.

**Fix.** Only a new replica skips a node, and only if one of the members that answered leads the highest term among them. The skipped node's term has then ended,
and that leader has every entry that it committed.

**Test.** `ReplicationIT.rebuildWaitsForTheFailedNodeThatAloneHasAWrite` now also runs with `node remove`. The second case was found by reasoning, and has no test of its own.

**Cost.** `node remove` no longer releases an old member that rebooted while the removed node was down. That takes `node confirm-disk`.
