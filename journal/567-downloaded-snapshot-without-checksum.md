# A follower took an intact download for a corrupt snapshot

**ID:** a lead of the review-b report. **Found by** an independent tester (a model), by reading the fix of [replication 1](370-corrupt-snapshot-metadata.md).

**Symptom.** A follower with a conflicting uncommitted entry would stop after downloading a snapshot of an earlier release. It was shown in a unit test only.

**Cause.** A snapshot without a checksum file must fit the local log. That check also ran for a download, which is about to replace the log.

**Fix.** The last download is exempt, since its leader ran the check before sending it.

**Test.** `VerifiedSnapshotStorageTest.downloadWithoutAChecksumFileMayContradictTheLocalLog`. **Cost.** None.
