# On MinIO, a file that was moved under its own old name never converged

**Bug.** overlay 9, found by an independent tester (a model). After `report` became `report/part-0`, the copy was repeated forever, with a lag alarm.

**Cause.** The source hid its copy from listings, and is deleted only after the copy is listed.

**Fix.** A file at a natural key waits while ListGuard owns an object with the name of one of its directories, and so moves through a staging key.
Files at staging keys do not wait, or one archived object would stop a whole subtree on every store.

**What remains.** With versioning, MinIO 2025-01-20 hides `a/b` even after `a` is deleted, as boto3 showed. Only the removal of the owner's old versions would end that, and ListGuard removes none.
After six attempts, a copy that HEAD shows and LIST does not is no longer repeated, and `await-converged` names it. The file stays readable at its staging key.

**Tests.** `MinioListingTest.fileThatIsMovedUnderItsOwnNameConverges` and `copyThatIsNeverListedIsReported` failed before the fix. `fileUnderAnObjectThatStaysConverges` is expected to fail.

**Cost.** One more copy of such a file.
