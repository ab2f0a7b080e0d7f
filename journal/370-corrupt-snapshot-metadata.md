# Corrupt snapshot metadata rolled a group back

**ID:** replication 1. **Found by** an independent tester (a model).

**Symptom.** One bit of `last_included_index` was flipped in a stopped follower's `__raft_snapshot_meta`. After its restart and one
election, five acknowledged files were gone and five deleted ones were listed, on all three replicas.

**Cause.** SOFAJRaft stores that file without a checksum. The follower reset its log to the false index, so it had the latest log, won the
election, and sent its old snapshot to the others.

**Fix.** `VerifiedSnapshotStorage` adds a file to each snapshot, with a hash of the metadata and the files, and checks it whenever the
snapshot is opened. A mismatch stops the node. A snapshot of an earlier release has no such file. Its index must equal its directory's name,
its file list the directory's, its term must fit the log, and its members the topology. Those checks cannot detect every wrong term or member.

**The same mistake elsewhere.** SOFAJRaft's copier ignores an exception while it stores a download, such as on a full disk. It then loads the
previous snapshot under the new one's index. That was found by reading its source, and now fails the node.

**Tests.** `ReplicationIT.corruptSnapshotIndexStopsItsNode` fails without the fix. `VerifiedSnapshotStorageTest` changes each byte of the
metadata in turn, and makes a download impossible to store.

**Cost.** One small synced file for each snapshot, and one `stat` for each table file when a snapshot is opened. Not measured.
