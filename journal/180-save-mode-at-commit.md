# 180: The save mode at the commit

## Problem

Two overwrites of a new path both succeeded and left the rows of both. Spark's `InsertIntoHadoopFsRelationCommand` (read in 3.5.6
and 4.3.0) checks the output once, at the start. It gives the protocol a job id, the path, the dynamic flag, and a `deleteWithJob`
call only for a directory that exists. For an absent output or static partition, all four modes look the same.

`ConcurrentSparkJobs` runs 18 cases. At c5a2355, 9 of them left a table that no serial order explains: overwrite, errorifexists and
ignore of a new path, two writes of a new static partition, an append to a dropped partition, and three `saveAsTable` pairs.

## Options

1. **Fail whichever job finds a directory that was absent at its start.** Needs no knowledge of Spark. But two appends that
   create the same partition are normal, and one would fail. It remains the rule when the mode cannot be found.
2. **Lock the output for the job's duration.** A killed driver then blocks its retry until a lease ends, and appends serialize.
3. **Read the running command from `SQLExecution` (chosen).** It has the mode and the static partitions. The rule for each path
   becomes part of the commit's batch, which the index refuses if a path appeared or vanished since planning.

The cost of 3 is a dependency on Spark's internals. Methods that return a `Seq` are called by reflection, so one jar links with both Scala versions.

## What the mode alone did not fix

- `CREATE TABLE AS SELECT` writes in overwrite mode and creates the catalog entry afterwards. With plain overwrite semantics the second
  job would replace the files and then fail. It now renames onto an absent or empty directory only, which also avoids a recursive
  delete of a directory that merely looked empty.
- Spark registers only the partitions that were not in the catalog at its start. If another job dropped one meanwhile, the rows were
  published and invisible. That commit now fails. Adding the partition ourselves would need a catalog write after the commit.
- MapReduce has no mode. Requiring an absent directory would fail jobs whose side files or nested outputs create it, so `_SUCCESS` is the
  evidence of another job. Calling `checkOutputSpecs` again was rejected: an override of it may delete the output.
- With `MultipleOutputs`, a format that bypasses the committer factory wrote to a work path that nobody committed, in both directions.
- Two jobs with one id cannot be told apart by their tasks, so the second is refused instead of taking over.
- After an unknown outcome the committer gave up at the first unanswered read, and the abort erased the evidence. It now retries, and deletes its marker before it reports a refusal.

## A failed `saveAsTable` overwrite

Spark drops the table before it sets up the job: in `DataFrameWriter` in 3.5, and in a callback of the write in 4.3. The catalog, or a remote
Hive metastore, sends the same recursive delete as for `DROP TABLE`. The committer does not exist yet in 3.5.

- Deferring that delete would keep files that the user dropped, would not keep the catalog entry, and would fail Spark's check for an empty location.
- A catalog listener could save the table and restore it after a failure. It would have to recognize `saveAsTable` by the call stack, and a killed driver would still leave no table.
- A staging V2 session catalog would displace Delta's or Iceberg's, and Spark 3.5 still takes the old route for an existing V1 table.

None is safe, so none was built. The docs name the call and `insertInto`, whose failure is tested.
