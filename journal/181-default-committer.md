# 181: The atomic committer as the default

## Problem

Without a setting, jobs used the stock committer, which is slow and lets concurrent jobs mix their files.

## Options

| engine | option | result |
| --- | --- | --- |
| MapReduce | a key in the generated core-site.xml | Misses every cluster with its own file. |
| | a default resource, registered when the file system class loads (chosen) | It would override earlier site files, so it is added only if the key is unset. |
| Spark SQL | the committer factory alone | Parquet bypasses it, and an overwrite still deletes first. |
| | a `SparkSessionExtensionsProvider` service (chosen) | PySpark 3.5 builds its session with a constructor that loads no services; Spark 4's does. |
| | changing the session from `FileSystem.initialize` | Would cover PySpark 3.5, but Spark can initialize the file system while it builds the session state. Not built. |

A default must not fail a job that the stock committer completes. So it steps back for custom partition locations, summary files and a token
without write access to the parent, and it replaces same-named files for jobs without a save mode. An append of over 250,000 files to existing directories is the known exception.

## What failed

The first factory recognized MapReduce by `mapreduce.job.dir`. The local runner creates the driver's committer from the configuration as it was before
the submission, so the driver chose the stock committer, the tasks chose the atomic one, and the job failed. The job id now identifies that runner.
No YARN cluster and no PySpark were run.
