# Existing directories were dated 1970

**Problem.** A merged or imported directory had time 0, and a client's directory kept its creation time. A cleanup by age would delete a partition that had just received a file.

| option | cost |
| --- | --- |
| Update the parent's entry with each child | A second partition in each write, and an invalidation of the cached path on every node. |
| A wall-clock time in each shard header | No extra write. But a listing would read up to 18 headers for each subdirectory, and the parent's cached listing would be stale after any write below it. A merged directory would still need a LIST of each child. |
| The reconciler propagates it | Late by up to 15 minutes, which is when a new partition looks old. |
| **The current time** | None. A directory never looks old. |

None of the first three was built; their costs are from reading the code. S3A's `S3AFileStatus.getModificationTime` also returns the current time for a directory,
so jobs that move from S3A see no change.

**Decision.** The Hadoop file system and the CLI show the current time. The Java client's records keep the stored time, so that two listings of an unchanged directory stay equal, and say so.

**Limits.** A cleanup by the age of directories deletes nothing. The time is the caller's clock, so it can precede a child's by the skew between the machines.
