# What S3Guard did, and where ListGuard differs

**Problem.** Hadoop's S3Guard is the best-known guarded overlay. We read its source (hadoop-aws 3.3.1), its guide and the
fixes for its reported failures, to keep the idea and avoid the faults.

| topic | S3Guard | consequence | ListGuard |
| --- | --- | --- | --- |
| shape | a library in each client over one DynamoDB table, with no conditional writes | a lister's write-back could replace a tombstone | a replicated service with transactions |
| order of a mutation | store first, table second, no rollback | a crash left the two disagreeing | the index commit is the operation; the store follows |
| row key | the parent's full path | a rename rewrote every row; one table partition per directory | (directory id, name), split by name hash |
| rename | the client copied files, and tombstoned the sources 250 at a time | files showed under both names; 31 s for 10,000 files | one transaction on two slots |
| tombstone lifetime | 15 minutes by the writing client's clock | expiry never checked that the store had caught up | pruned only after the store is verified |
| authoritative flag | set by one listing, also needed a client setting, cleared by accident (HADOOP-16746) | one lagging LIST could be frozen in | set at creation, or by an import that waits out the lag; never cleared |
| listing | union of table and store, unsorted | not a snapshot | a sorted snapshot under the observation rule |
| overwrite | same key, stale bytes detected by ETag | reads failed until the store caught up | a new key for every write |

The consequences in the first and sixth rows are reasoned from the source and were not reproduced.

**Kept.** The index as the authority, tombstones, a one-level authoritative flag, and ETag conditions on reads and copies.

**Cost of the difference.** Servers to operate, one server-side copy per file, and a delay before direct readers of the bucket
see a file at its path.
