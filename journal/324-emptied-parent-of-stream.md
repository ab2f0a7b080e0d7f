# A gateway delete failed an open stream

ID: K26. Found by: a model that reviewed the documented limits.

- **Symptom.** `close()` failed with `DIRECTORY_MOVED` after a sibling was deleted.
- **Cause.** The gateway removed the emptied parent.
- **Fix.** The commit is repeated under a guard (entry 310) that allows only that kind of removal. A stream older than the history horizon still fails, because a rename can then not be ruled out.
- **Test.** `GatewayRequestsIT.streamSurvivesTheRemovalOfItsEmptiedParent`; the remainder is `MutationGuardTest.oldStreamMayCreateItsEmptiedParentAgain`.
- **Cost.** A straggler sends a second mutation before it fails.
