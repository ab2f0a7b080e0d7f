# Snapshots copied a corrupt table file to every replica

**ID:** replication 2. **Found by** an independent tester (a model).

**Symptom.** One bit was flipped in a leader's table file. After one follower's catch-up and one `node replace`, all three nodes had the
damage, and a directory could not be listed any more.

**Cause.** Snapshots were sent as bytes. The receiver deleted its previous snapshot and its rows without reading the new ones.

**Fix.** The receiver verifies every block before the download replaces anything. If that fails, it discards the download and replies with
a code that makes the leader verify its own copy and exit. `RowStore.restoreCheckpoint` also verifies before it deletes the rows. RocksDB can treat
a corrupt length in its manifest as a torn tail, so the manifest must also name every table file. A leader that cannot read a snapshot file no longer
replies `EIO`, which the follower took for a failure of its own disk.

Verifying before each send was rejected: SOFAJRaft starts a send at every retry to a follower that is down, and the file could still be misread afterwards.

**Tests.** `ReplicationIT.corruptTableFileDoesNotReachAFollower` fails without the fix. `VerifiedSnapshotStorageTest` changes bytes
of the manifest and the tables.

**Cost.** A follower reads a downloaded snapshot twice before it uses it. Not measured.
