#!/usr/bin/env bash
# Needs PySpark 4 on PATH. The jar enables Spark's recursive listFiles, which does not hide a top-level _temporary-* directory
# if the path ends in a slash, as TABLE/. and the bucket's root do. A reader then counts a running job's rows (P68).
# CONTROL=1 restores Spark's own value of the setting.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import time
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

spark = SparkSession.builder.getOrCreate()
assert spark.version >= "4", spark.version
if IS_CONTROL:
    spark.conf.set("spark.sql.sources.useListFilesFileSystemList", "s3a")
spark.range(0, 3, 1, 1).write.json(f"{ROOT_URI}/events/day1")
job = SuspendedJob(spark, lambda function: spark.range(10, 13, 1, 1).union(spark.sql(f"select {function}(id) from range(0, 1, 1, 1)"))
                   .write.json(f"{ROOT_URI}/events/day2"))
time.sleep(6)
ids = sorted(row.id for row in spark.read.schema("id long").option("recursiveFileLookup", "true").json(f"{ROOT_URI}/events/.").collect())
job.finish_job()
print_result([0, 1, 2], ids)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
