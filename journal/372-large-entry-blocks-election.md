# A log entry over 16 MiB left a partition without a leader

**ID:** replication 3. **Found by** an independent tester (a model).

**Symptom.** A batch of 1,000 renames wrote a 23.7 MB entry. When the leader was killed or paused just then, the partition had no leader a minute later.

**Cause.** SOFAJRaft's `maxLogsInMemoryBytes` counts uncommitted entries. A follower above it refused the new term's first entry, which alone
could commit and free them.

**Fix.** That limit is off. `EntryBacklog` bounds the same memory, but counts only committed entries, which drain without any further one.
Two other ways for one entry to block all later ones were found by reading, and have no test. A leader now refuses an entry over 192 MiB, because an RPC frame holds
256 MiB. The timeout of an append grows by 1 s for each MiB.

Limiting batches by bytes was rejected: a small request, such as a delete, can write large history rows, so its size is not known when it is admitted.

**Tests.** `ReplicationIT.largeUncommittedEntryDoesNotBlockAnElection` fails without the fix. `EntryBacklogTest` checks the bound.

**Cost.** One map insertion for each append. Not measured.
