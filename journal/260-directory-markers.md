# 260: Directory markers in the gateway

**Problem.** The gateway showed a directory only as a common prefix. A client that put `d/` and listed `d/` got nothing, which pyarrow and S3A read as "no such directory".
`aws s3 rm --recursive` never saw an empty directory, so it and its ancestors stayed.

| option | result |
| --- | --- |
| Every directory is a marker | `aws s3 ls --recursive` and every boto3 loop would get keys that nobody wrote. |
| Only empty directories are markers, derived in the gateway | No stored state. But a marker vanishes with the last file under it, and a tree with S3A's markers takes one `rm --recursive` for each level. |
| A state in the directory's entry, and the store's own markers | Chosen. Only this one was built. |

- **A marker is listed exactly if it would keep its directory.** The listing and the removal of empty parents ask the same question, so no tree can be left that lists as nothing.
- **`MARKER_DELETED`** exists because `rm --recursive` deletes keys concurrently, and `d/` usually arrives before `d/file`. The gateway tries the directory once more after it,
  since the last child's request may have seen the marker while this request saw the child.
- **A change of state counts as a move.** Nodes cache a directory's entry until it moves. Reading the slot in each listing instead would load the parent's partition.
- **The directory's own marker is an entry of the page,** with the key NUL. A separate lookup has another snapshot, and with `max-keys=1` leaves no token for the page after it.

**What remains.** The bucket does not follow the state: it has ListGuard's marker only for an empty directory, and keeps a foreign one that was deleted until the directory goes.
A directory that is empty for a moment, between its creation and its first file, is listed as a marker for that moment. The cost for merged directories was not timed.
