# The generated core-site.xml made every job an admin

- **Symptom.** A user with a read-only `LISTGUARD_TOKEN` deleted a table through Hadoop, and the audit log named `initial-admin`.
- **Cause.** The generated file held that token, a Hadoop key takes precedence over its variable, and the manual told users to use the file. It also held the nodes' store keys, which bypass every right.
- **Fix.** The file has no token, store key or proxy password. `client.env` is the same for a shell. Only `cluster.env`, whose content is a public interface, keeps the credentials.
- **Rejected.** Letting the variable take precedence. The file would still hand the admin token to whoever reads it, and `spark.hadoop.fs.listguard.token` would stop working in a shell that has the variable.
- **Cost.** Remote executors got their credentials from that file. A job must now pass its own.
- **Tests.** `ClusterBuilderTest.onlyTheOperatorsFileHasCredentials`, `HadoopCommonIT.programHasTheRightsOfItsOwnToken`.

## Renames needed MapReduce

`FileSystem.rename` threw `NoClassDefFoundError` with hadoop-common alone. It called a static method of `StockJobCommit`, and the JVM's verifier loaded `TaskAttemptContext` for an assignment in another method of that class.
`globStatus` had the same fault through `AtomicCommitter`, which extends a MapReduce class. No test saw either, because the tests' class path has MapReduce.
The two uses moved to `FileByFileMerge` and `JobDirectories`. `HadoopCommonIT.everyCallWorks` runs the calls in a process without MapReduce.
