# A failed start made the next one count as a reboot

**ID:** replication 6. **Found by** an independent tester (a model).

**Symptom.** A node was started once on a full disk. Its next start waited for every other replica, so two running nodes of three did not serve.

**Cause.** The failed start had written its run id to the log, but not yet to the high-water mark. The next start took the log for another copy of the disk.

**Fix.** The mark records the next run id before the log does, and either id is accepted. The field is appended to the mark file, so an older file stays valid.

**Test.** `RestartRuleIT.fullDiskStopsANodeAndACorruptLogPreventsItsStart` now includes such a start. **Cost.** None.
