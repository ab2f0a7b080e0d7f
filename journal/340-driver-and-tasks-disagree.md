# A Spark driver and its tasks chose different committers

ID: connectors 1. Found by: an independent tester (a model).

- **Symptom.** `saveAsNewAPIHadoopDataset` succeeded, wrote `_SUCCESS` and published 0 of 1,000 rows.
- **Cause.** Spark puts the job's UUID in a copy of the configuration unless the caller passes a `JobConf`. The driver saw it and chose the atomic committer. The tasks did not.
- **Fix.** The driver passes its job id to its tasks as a local property (`SparkJobIds`), and tasks of a stock driver use the stock committer. A job commit that still finds its tasks in the stock staging directory fails.
- **Test.** `DefaultCommitterIT` (`rdd_dataset`, `stock_driver`), which CI now runs on Spark 3.5, and `AtomicCommitterIT.jobFailsIfATaskUsedTheStockCommitter`.
- **Cost.** One more listing for each job commit.
