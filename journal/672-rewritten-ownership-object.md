# The ownership object lacked predecessors and revocations that the index had

**ID:** tools-c 2, and leads of tools-b and review-d. **Found by** independent testers (models).

**Symptom.** `recover` made a token valid again that an earlier release had revoked. An ownership object that was deleted or emptied while all nodes were stopped came back without
its revocations and predecessors, so `restore` refused a predecessor's backup.

**Cause.** A new version of the object was built from the previous version and from [the revocations' own objects](560-revocation-objects-stay.md). An earlier release wrote none of those, and they are deleted once recorded.

**Fix.** Each version also has the index's revocations, and the predecessors and revocations that the takeover recorded in the index.

**Tests.** `RestoreOfAccessRulesTest.aRecoveryKeepsARevocationThatOnlyTheIndexHad` and `anOwnershipObjectThatIsLostDuringARestartGetsItsTermsBack` failed without the fix.

**Cost.** Each ownership check reads three more index rows.
