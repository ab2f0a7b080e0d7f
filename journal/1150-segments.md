# Backups and restores in segments

**Problem.** One process moved every entry of a backup and of a restore, every backup was full and held the history of the whole index, and a restore kept each directory in its heap
and sent three requests and one LIST for it. That extrapolated to 14 and 77 hours for 2 billion entries ([entry 1033](1033-scheduled-backups.md)).

Fifteen nodes of 8 cores have 108 µs of CPU for each entry of a first backup, 18 for a later one, and 180 for a restore. The existing code needed about 25 for a backup. So it did not have to get faster.
It had to run on all nodes, skip what has not changed, and batch small directories.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Each leader uploads the table files of a checkpoint | Incremental only until a compaction or a change of leader. A restore needs paths to compare with the bucket, so it would first rebuild an index at one timestamp from 18 checkpoints, with their locks. |
| Each leader writes ranges of directory ids | The restore's walk would read every partition's files at random. |
| Serve before the comparison has ended | It needs a journal of changed directories and a new proof. The comparison fits the hour without it. |
| **Cut the tree into runs of settled sibling subtrees** | Chosen. Such a run has its paths, and depends on no other directory, so a worker runs the existing `DirectoryRestore` on it. |

So a node moves subtrees and not its own partitions. The reads cross the network, which costs less than the restore's join would.

## What keeps it right

**A segment is only a hint to the restore.** A worker compares it in memory, and writes only if no name is left for the later steps. Otherwise, or if the bucket has far more keys there, the command takes the segment's pages
as if they were in the file. There is one set of rules, and `BackupSegmentTest` compares the differences with those of a backup without segments.

**Sharing.** A segment is shared if its top directories have the same ids and paths, and no shard header in it has a position after the segment's timestamp. The last change of a listing is not enough,
because a file's move to its copy is none: a directory that was renamed away and back would keep stale dates. Markers have no version, so those of empty directories are read again.
A producer's marker that a repeated import adopts in a renamed, non-empty directory is not noticed. The restore still adopts it, but does not record the directory as explicitly marked.

**Ownership rows** were entry 1033's obstacle: one for each file, with no version. Deriving them from the entries needs the complement of millions of prefixes. Instead a worker hashes their stored blocks,
and expands a range only if its hash is new. The hash of a block's key decides where a range ends.

**No long pin.** Because a segment has its own timestamp, a backup first writes them from the latest state. Only the second pass, which checks headers, holds the horizon. The scans of rows never needed the pin, and no longer renew it.
The price is that every backup checks the headers twice.

**Collection.** A listing can omit a new backup, and an operator can delete the base of a running one. Hence two passes an hour apart, a minimum age of twice the longest backup, and a last check of the base.

## Measurements

`bench whole-bucket` at 925f3f88 or just before it, with a lag of 1 s. Three nodes, the store and the command shared three cores of a machine at a load average of 60 to 80. One run each, and no answer was wrong.
A quarter of the nodes' CPU in imports and restores was still the compiler's. The larger run had `replication.log-size=64MiB` and packed the restore's prepares, and a build shared its last half minute.

| | 2.03 million entries | 8.11 million | index CPU for each further entry |
| --- | --- | --- | --- |
| import | 76 s | 263 s | 85 µs |
| first backup | 21 s, 61 MB | 42 s, 244 MB | 9 µs |
| later backup, after one changed table | 4.2 s, 3.5 MB | 6.6 s, 3.6 MB | 0.8 µs |
| restore, with 20 s of waiting | 103 s, 4,250 LISTs | 309 s, 14,480 LISTs | 95 µs |
| the command's CPU in the first backup / restore | 3.4 / 3.1 s | 3.4 / 10 s | |
| restart / rebuild, until caught up | 4.9 / 7.1 s | 4.6 / 6.9 s | |
| peak resident memory of a node, with a heap of 2 GiB | 2.2 GiB | 2.5 GiB | |
| table files / with the Raft log, for each entry and replica | not flushed / 72 B | 39 / 51 B | |

Entry 1033's command took 18 s of CPU for a backup of 2 million entries. The old and new code were not run alternately, and the changes were not measured apart.

If those costs hold, 2 billion entries take 19,000, 1,600 and 190,000 core seconds. On 15 nodes of 8 cores, of which a backup uses half, that is at least 5 minutes, half a minute, and 26 minutes after the 9 of the takeover.
**That is an extrapolation by a factor of 250, from saturated cores.** A worker also waits for the store and for commits, which these runs do not show.

## Checks

At bd065ba4, 150 more seeds of the comparison with an unsegmented backup and 100 of each `RestoreModelTest` passed, and the backups of data formats 1 to 5 restored.
A run with a million entries passed with one node killed and restarted during the first backup, and another during the restore.
Each new removal in `experiments/rule-removal/backups.txt` fails its test. Seven of them were applied together.

## What is still one process

Directories of over 128,000 entries, the retained tombstones (108 million after six hours at 5,000 deletes a second, which take about 18 minutes to load), retained history, prefixes that were never imported,
and the erasure of an interrupted attempt. Segments of name ranges would remove the first, and need a LIST of a range of names, whose order differs from that of keys.

## Two faults of the schedule

`bucket:latest` trusted one listing, and so restored the previous backup within a lag bound of the last, with its deleted files. It now chooses again after the takeover's wait.
A replaced cluster still deleted its successor's backups, because only its requests to the index checked the ownership. Each delete and abort now follows such a request.

**Wrong guess.** The benchmark first reported 0.4 bytes for each entry. It left out the Raft log, and nothing had been flushed.
