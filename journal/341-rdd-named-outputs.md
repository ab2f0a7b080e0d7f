# An RDD job dropped its Parquet named outputs

ID: connectors 2. Found by: an independent tester (a model).

- **Symptom.** The job succeeded with 0 of 2 Parquet files.
- **Cause.** A task collected the stock work path only outside Spark, whose attempt ids were thought to repeat. In Spark 3.5's source they contain a random 63-bit number.
- **Fix.** Every task of an `OutputFormat` collects that path.
- **Test.** `MultipleOutputsIT.filesInTheStockWorkPathAreCommitted`.
- **Cost.** One more lookup for each RDD task.
