# The migration runs through the log

**Problem.** Format 4 stores slots, history, results and ownership in other rows, and the product should have one representation of each.

| option | verdict |
| --- | --- |
| Each node rewrites its rows at start | Unsafe. The Raft log holds plain row writes of the old format, which a replica may apply or receive after its rewrite. |
| Lazily, shard by shard | Every read and write would keep both paths for ever, since cold shards are never converted. |
| **The leader appends the conversion before it serves** | Built. A leader has applied every earlier entry, replicas stay identical, and a marker row in each entry makes it resumable. |

Its cost is that a partition serves nothing until it is converted.

The history and the logged results are converted too. Dropping them would need a horizon at the time of the upgrade, and would refuse every retry and paged listing across it.

`MigrationTest` and `SlotMigrationTest` kill the leader every few entries. Three real nodes with 20,000 files of 591756b7, in four split directories and with a rename and a delete pending, were killed
half a second after their first election with this release. After the next start their listing was unchanged. Whether that kill interrupted a step is unknown, and the time for a large index was not measured.

**Only the fixture with pending work exists for format 3.** The other kind keeps no object dates, so `UpgradeIT` dates its objects an hour back. With such a fixture of 591756b7, the copies of the claims in flight counted as
another producer's objects, and the bucket did not converge. 591756b7 itself fails on that fixture in the same way, so it says nothing about the migration.
