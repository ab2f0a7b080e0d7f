# An overwrite is staged or refused, and has no backup

**Problem.** Entry 543 moved the old files of an overwrite without the atomic committer to a backup directory, and back after a failure. That left four faults:

- A killed driver left the table empty until an operator moved the files back. So did a failure beside another job's commit.
- A token that may write only the table could not make the backup, so the files were deleted. The manual advised such tokens.
- Other formats and other commit protocols got no backup either.
- The table was empty while the job ran.

| option | verdict |
| --- | --- |
| A lease on the backup, which the index restores at its expiry | A new replicated mechanism, which must decide about files that other jobs have published since. The table is still empty meanwhile. |
| The next Hadoop client restores a stale backup | Readers through the gateway never would, and a reader may lack the right. |
| Delete the old files after the stock commit | Both versions are listed in between, and for good after a kill. |
| Move them at the stock commit instead of the setup | Version 2 publishes each task at once, beside the old files. |
| **Point the job's committer at a staging directory, and publish that in one batch** | Chosen. Nothing moves before the commit, so there is nothing to restore. |

`saveAsTable` already had that `StagedDirectory` (entry 750). `AtomicCommitProtocol` now sets the output directory in the job's configuration, which Spark sends to the tasks after the setup.
`DirectoryBackup` and its rollback are deleted. The three regressions of the first attempt in entry 543 do not return: the batch deletes the directory itself, so a protection refuses it;
a file that appeared in the output fails the job instead of being deleted; and an output that is a file is replaced.

**Wrong guess.** That the configuration alone directs the committer. Spark constructs Parquet's committer from the protocol's own path, so the first run published nothing and failed.
The tasks now get a protocol with the staged path. Spark keeps the files of custom partition locations below that path and moves them after the commit, so they are set aside during the batch.

**A table's token.** The staging directory is beside the table, where such a token had no right. Staging inside the table would need a batch over its children, which bypasses a protection and misses objects that the store does not list yet.
Instead the write right on a path covers the staging directories that carry the hash of its name.

**Refusal.** Spark's own protocols delete through `FileCommitProtocol.deleteWithJob`, which the file system recognizes on the call stack and refuses if the directory has a file. `saveAsTable` is refused where it would drop first.
Entry 750 declined that, because it fails overwrites that succeed. A lost table is worse, and `fs.listguard.overwrite.delete-first` restores the old behavior.

**Cost.** A job that writes side files straight to its output now fails at its commit. So does one beside another job's append, and one within L after a producer's write; before, only a file that appeared before the setup did.
Copying such files into the staging directory was rejected: neither a listing nor a date tells a side file from part of another job, or from an earlier write that the overwrite must delete.

**Test.** `ConcurrentSparkJobsIT`: `running_stock_overwrite`, `stock_partition`, `table_token`, and three outcomes that were expected failures (`stock_path_beside_append`, `own_protocol_overwrite`, `failed_library_table_overwrite`).
