# 054: A comparison that every peer finishes

## Problem

The first benchmark created fixed numbers of files with 256 writers and read with 32 callers. JuiceFS creates about 300 files
a second in one directory, so the default 100,000 files would take minutes, and no system was measured at its best caller count.

## Decision

Every measurement has a fixed duration, at 1, 16, 64, 256 and 1,024 callers, after a warm-up. Renames move whatever the creates
produced back and forth, and deletes consume it. The last listing of each directory is checked against the acknowledged operations.

| case | treatment |
| --- | --- |
| JuiceFS slows down with more writers in one directory. At about 60 operations a second, a step with 1,024 callers needs over 15 s to drain. | A sweep that is past its peak skips a caller count that would queue for over 2 s. |
| The HDFS client starts a thread for each file. | Its creates run in several JVMs. |
| S3A renames an empty directory by copying its marker, which SeaweedFS 4.18 refuses with status 400. | S3Guard has no figure for that row. |
| 1,024 concurrent listings of 10,000 files would hold 10 million statuses. | That row stops at 256 callers. |

A delete step may use only its share of the files, so a system that deletes much faster than it creates has shorter steps.
JuiceFS on etcd was dropped: it was slower than on Redis in every read, and about as slow in one directory's writes.
Latency percentiles were dropped too, because a closed loop understates them.
