# One commit per staging key

[Entry 136](136-takeover-and-recovery-gaps.md) left a second commit at the key's own path undetected. The path hash was also a CRC, so a client could
make two paths share it. Two commits meet only if both write one partition that follows from the key, and a create is cheap only if that is its slot's partition.

| option | why it lost |
| --- | --- |
| Record every key in its lease's partition | Every create becomes a two-phase commit. |
| Read all partitions before the commit | 18 reads per create, and two concurrent commits both pass. |
| Register each (lease, directory) once | A Spark task writes about one file per directory. |
| Count references before the delete | The second commit is still acknowledged, perhaps for a deleted object. |
| **Put the directory id and the name's shard hash in the key** | Chosen. None was built but this one. |

The client needs the parent's id before the upload. A stream has it already, and `put` resolves the parent before the upload instead of after. The key grows by the id's digits.

| case | cost |
| --- | --- |
| The bound slot | One partition, and no read. |
| The same, with a lease from before the directory's split | One read of shard 0. |
| No parent yet, or a client of format version 1 | Two partitions. |
| The parent was replaced after the key was made | All partitions, and the key is listed in the lease. |

The ownership row is the record, so a released staging object now stays until its lease has ended. A separate row would have added two writes to a file's 16.8.
The gateway renews the lease of a multipart upload for a day, so its keys are still listed in the lease and deleted without that wait.
