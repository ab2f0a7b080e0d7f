# Staged files were listed in their table

**Problem.** A job that writes `TABLE/day=1` is staged beside that directory, so inside the table. Spark skips names that start with `_`, but DuckDB and Polars do not:
`TABLE/**/*.parquet` gave 350 rows instead of 300 while a job ran, and for good after a killed driver.

| option | verdict |
| --- | --- |
| Stage outside the table | The committer does not know where the table starts. A common directory needs rights of its own, and becomes a hot directory. |
| Filter in the gateway | It leaves Hadoop, Java and the CLI wrong, and pages could be empty. |
| Omit the staging directory from its parent's listing | Every cached listing would need a filter. A directory could be listed as empty and refuse a delete, and nobody could find what a killed driver left. |
| List the staging directory as empty, unless the request has a flag | Released committers list it to find overlapping jobs, and would silently find none. |
| **List `_temporary-JOB-HASH/_N` as empty** | Chosen. |

No committer, old or new, lists the directory of a job's attempt: it knows the four names below it. So the rule needs no flag and no stored state, protects the jobs of released jars too,
and stops a flat listing and a traversal by delimiter alike. It is one test of the path in `SnapshotReader`, and keeps such a directory out of the listing cache.

**Cost.** `du` omits staged bytes, and `aws s3 rm --recursive` leaves them, since it deletes what it lists. The stock committer's own `_temporary/0` cannot be treated so, because it lists that directory. It is hidden only in a staged overwrite (entry 992).

**Test.** `StagedFilesIT`. The tests' own `listFiles` now descends into those directories, so that they still notice files that a job leaves.
