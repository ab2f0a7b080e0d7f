# index 3: Concurrent puts failed after another client renamed their directory

An independent tester (a model) found it on real processes. Of 600 concurrent puts into a directory that had been renamed and created again, as few as 23 succeeded.

**Cause.** The client binds each staging key to its cached directory id. A commit in another directory recorded the key in the lease's row, which all puts share, so one commit won at a time.

**Fix.** Such a commit writes the key's ownership row in the shard to which the key is bound, where a commit in the key's own slot meets it, and leaves the lease alone.
It still requires that no partition has the row, because a deleted directory loses its layout. The report suggested uploading the bytes again.
That cannot help a multipart upload or an older client. The limit of 10,000 such commits per lease is gone.

**Test.** `StaleStateTest.keysThatAreBoundToARenamedDirectoryAreCommittedWithoutConflicts`. `StagingCommitTest` still checks that each key is committed once.

**Cost.** None added: as before, each of these commits has two phases over all partitions. Later puts use the new handle.
