# Calls that lacked the write right were not audited

ID: tools-d 3. Found by an independent tester (a model).

- **Symptom.** A delete or rename with a read-only token left no audit line (P107).
- **Cause.** The refusal hit the request that resolves the parent, or the gateway's request for a timestamp, so the mutation was never sent.
- **Fix.** After such a refusal the client sends the mutation without handles or a request id, which the node refuses and records. The gateway takes the timestamp with its own token.
- **First attempt.** The client's change alone left the gateway's read-only users out, as the tester's script showed.
- **Test.** `GatewayUsersIT.auditLogIncludesCallsThatLackTheWriteRight` failed before the fix.
- **Cost.** One more request for each such refusal. A client of an earlier release, and a rename that also creates its parents, still send none.
- **What remains (review-j 1).** Another independent tester (a model) showed that a gateway's rename is refused earlier, and unrecorded, at the lookup of its source or the creation of its destination's parent.
  No fix was tried. `GatewayUsersIT.auditLogIncludesARenameOfAnUnreadableSource` is expected to fail.
