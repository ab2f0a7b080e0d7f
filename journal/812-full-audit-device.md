# Calls succeed without an audit line on a full device

ID: tools-d 4, open. Found by an independent tester (a model).

- **Symptom.** With `audit.directory` on a full device, deletes and renames succeed and have no line (P107). `status` does not say so.
- **Cause.** The line is written after the commit, and a failed write goes only to the node's standard error.
- **Not tried.** A fix must write a line before the commit, and refuse the call if that fails. It would also stop `token revoke` while the device is full.
- **Test.** `RequestRecorderTest.deleteIsNotAcknowledgedWithoutItsAuditLine` is expected to fail.
