# A logical backup, and a restore that trusts only the bucket

Minutes after a backup, most of its recent records are wrong: staging objects have been copied and deleted, and a
pending delete may name a key that a newer file now has.

| option | why it lost |
| --- | --- |
| RocksDB checkpoints of every group | They are not at one timestamp, and they bring back claims and releases, which would delete and overwrite. |
| Replay the namespace, then run `fsck --repair` | A repair cannot find the copy of a staged file, and clients would read dead entries meanwhile. |
| **Walk the namespace at a pinned timestamp, and decide each name against the bucket** | Chosen. It needs no change in the transaction layer, and does not depend on the partition count. |

Only the third was built. It takes 32 bytes per entry.

## Deleted before, or written after?

The backup hides both kinds of object, and only the second may be listed. The store's date of the object decides. One
cutoff is not enough, because a copy that was in flight at the backup lands later, at a name that may already be gone.
A cutoff that covered the longest claim would hide new files, so the backup has a later cutoff for each claimed key.

Deleting the first kind would rest on a stale record, and leaving it makes `fsck` fail. Objects with ListGuard's stamp
get an entry in lost+found, and so move by the normal copy. Other producers' objects stay where they are.

An empty file has no object at first. Keeping all of them restored a `_SUCCESS` into a directory whose other files had
been renamed away, so they are dropped together with their directory's last file.

## Ownership

A placeholder ownership object for the duration of the restore was rejected on paper: under lag the new cluster could see
no owner and start to serve. The index holds a row instead. Owners now list the ownership objects periodically to notice
a takeover. Every half lag bound, that raised a mass delete in the tests to 54 requests, above its limit of 30, so it
is every two lag bounds, and a restore waits longer.

Reading that code showed a way to lose data: nodes restarted on empty disks took their predecessor's ownership object
for their own, and would have swept its staged files as abandoned. The index now records that it will write the object.

## Tests

`RestoreTest` with 250 seeds of each of its two random tests passed 499 of 500. In the other, the test waited for a
`_SUCCESS` that was rightly waiting for a blocked file. An earlier run put a later file in lost+found; the test now
waits out the cutoff's 3 s margin, which is a documented limit.
