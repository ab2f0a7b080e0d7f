# A failed `saveAsTable` overwrite lost its table if Spark ignored streaming metadata

ID: clients-c 4. Found by: an independent tester (a model).

- **Symptom.** In PySpark 3.5 with `spark.sql.streaming.fileStreamSink.ignoreMetadata=true`, a failed overwrite lost a Parquet table and its directory.
- **Cause.** Without extensions, only Spark's lookup of `_spark_metadata` installed `DeferredDropCatalog`, and that setting omits the lookup.
- **Fix.** `SaveAsTableHook`, which [fixed review-d 6](540-table-overwrite-drops-first.md), installs it without a file system call.
- **Test.** The tester's `failed_overwrite_without_metadata_lookup_loses_table.sh` lost the table on a build that does not register the hook, and kept it on one that does. `HiveCatalogJobs` has a case with that setting.
- **Cost.** None beyond that of the hook.
