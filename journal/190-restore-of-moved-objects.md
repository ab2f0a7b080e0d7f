# A restore of objects that moved after the backup

A restore dropped 2 of 1,662 files that no client had changed. They were in a directory from the store that had been renamed and
swapped. Two things combined. The backup had no entries for those files, because the directory's hold had not run; it only named the
backing prefix. Then the reconciler broke the swap's cycle by copying them to random staging keys, and deleted the sources.

`RestoreTest` missed it because it compared with the model only when the bucket had converged or nothing had happened since the backup,
and because every ETag in it was an MD5, which a copy keeps.

## Naming the files

| option | result |
| --- | --- |
| Put the source's key into the staging key | Lost on paper. A key of 1,024 bytes does not fit, and the file's ETag and date are gone once its source is. |
| Let the backup list the backing prefix | Lost on paper. It repeats the importer's rules (lag, cutoff, tombstones), and a slow backup lists after the objects have moved. |
| Read the adoptions from the history | Lost on paper. A change list ends at 10,000 names and at a split, and a large import has both. |
| **Wait for the hold, and read the directory as of its import** | Chosen. Nothing moves before that timestamp, so an entry whose key is still under the backing prefix is an adoption. |

The price is a backup that takes a lag bound longer when such a rename precedes it. The snapshot's pages are read before that wait, because each
read at an old timestamp scans the history since.

## Finding the copies

An ETag does not identify a copy: that of a multipart upload changes with the copy, and equal files share one. So a copy names its
origin, a hash of its source's key and ETag. A staging key has all 64 bits, and the claim id in the stamp has 32, which are compared at one key only.
The first idea was to hash the file's path. It fails because a claim on a staging key survives a rename of the directory. Backups of
format 1 fall back on the ETag.

## The other limits

| limit | now |
| --- | --- |
| An unfinished delete of another producer's object stayed hidden, and blocked copies until an operator acted. | The backup has the ownership rows, so the object moves to lost+found. At first that also moved a direct writer's newer object at a released key, so the backup has the dates of releases and claims too. |
| A copy within 3 s of the backup was orphaned. | Near the backup's date the stamp and the claims decide, with one HEAD. |
| Every empty file and directory was dropped when its directory lost all other files. | That dropped unchanged ones. Only `_SUCCESS` still is, and a directory whose recorded marker is gone. |
| A direct write to the key of a staged file replaced the file. | The file stays, as in the old cluster. |

## The model check

After these changes, the first 900 seeds found two more faults. A file that took the name of a directory in a merged directory was reported as added, but
shadowed (seed 31). And a copy under another directory's backing prefix made that directory seem to have had a subdirectory, which an old marker then created (seed 609).

With a stale replica that lists deleted objects, it found that a delete which the old cluster verified after the backup left no retained tombstone in the new one (seed 236).
The restore now retains one for each key that was owned at the backup and has no object. A stale prefix also made a directory replace a file (seed 40).
