# 051: The atomic committer

## Problem

Hadoop's `FileOutputCommitter` publishes a job file by file, and Spark deletes the old table before an overwrite starts.
A reader therefore sees partial jobs even on a consistent file system; `SparkIT` shows it for both stock versions.

## Options

1. **Rename every file in one batch at job commit.** Atomic, but every commit takes time in proportion to its files.
2. **Merge at task commit, rename one directory at job commit (chosen).** Tasks do the per-file work in parallel. Only an
   append to existing partitions still renames each file at job commit, so that case measures option 1.
3. **Stage inside the output directory.** An unpartitioned table could then not be published or replaced by one rename, and
   an empty output directory would be visible while the job runs. Staging beside it costs write access to the parent.

A Hadoop committer alone cannot make an overwrite atomic, because Spark deletes first. Its commit protocol has a hook,
`deleteWithJob`, which we use to move that delete into the batch.

## Measurements

100 tasks wrote 100,000 empty files in 10 partitions through the committers' own API, without Spark, at 90 s lag. Each row
is one run on 8 cores shared with other work at a load average of 75 to 120, so the times are far above those of an idle
machine. docs/performance.md has the later comparison through Spark.

| commit | all task commits, 8 at a time | job commit |
| --- | --- | --- |
| atomic, new output | 15 s | 0.27 s |
| atomic, append to existing partitions | 20 s | 21 s |
| stock v1, new output | 1.2 s | stopped after 124 s, with 6,474 files published |

A later profile of the append's batch found 14 CPU seconds over three nodes and no dominant cost: applying rows took 22%,
preparing 11%, resolving 8% and the audit log 4%. It was left unchanged.

On plain S3A 3.3.4 over the same store, `PartitionedTable.java` failed in its first write (one run): task commits raised
`RemoteFileChangedException` on a 404 for a file that the rename was copying.

## What failed

The first version gave up on an unknown outcome, which failed a task commit under overload. Simply planning again would
have been worse: once a static-partition overwrite has been applied, the staged tree is empty, so the second plan consists
of the delete alone and removes the new data. Every batch now also renames a marker, so at most one batch applies.
