# A rename's copy dropped an ACL

**Bug.** K5, known from entry 161. An ACL that was set directly on a client's file was missing after a rename.

**Cause.** The ACL was read only if the entry had one, to save a request. HEAD does not show that an object has an ACL.

**Fix.** It is read for every source but a client's own upload.

**Test.** `CopyAttributesTest.aclThatWasSetDirectlyOnAClientsFileSurvivesARename` failed before the fix.

**Cost.** One more request for each rename of a file that is at its key. Such a rename now needs `s3:GetObjectAcl` to converge.

**What remains.** An adopted object's KMS context, and lock settings that the node may not read. In both cases HEAD answers as for an object without them (entry 161).
Refusing every such copy would keep all KMS objects at their old keys. Asking for the lock with its own request, which would be refused, was not built.
Entry 541 fixes both.
