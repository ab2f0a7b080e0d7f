# An insert missed a partition's drop during its shuffle

ID: clients-c 7. Found by: an independent tester (a model).

- **Symptom.** With `spark.sql.optimizer.plannedWrite.enabled=false`, the insert succeeded and its rows were hidden.
- **Cause.** The check of entry 350 read the catalog's partitions at the job setup. The shuffle then runs before it, and after Spark's own read.
- **Fix.** The commit protocol reads them in its constructor, which directly follows Spark's read.
- **Test.** `ConcurrentSparkJobsIT` (`dropped_during_shuffle`). Its first version passed without the fix, because `distinct` of one partition needs no shuffle. With `repartition` it failed.
- **Cost.** None.
