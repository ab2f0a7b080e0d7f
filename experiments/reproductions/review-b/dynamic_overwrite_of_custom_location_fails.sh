#!/usr/bin/env bash
# A dynamic partition overwrite of a JSON table with a custom location fails without _SUCCESS markers (P68, P70).
# CONTROL=1 keeps the markers.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.getOrCreate()
spark.sql(f"create table events (id long, p int) using json partitioned by (p) location '{ROOT_URI}/events'")
spark.sql(f"alter table events add partition (p=1) location '{ROOT_URI}/external'")
spark.sql("insert into events values (1, 1), (2, 2)")
spark.sql(f"set mapreduce.fileoutputcommitter.marksuccessfuljobs={IS_CONTROL}")
spark.sql("set spark.sql.sources.partitionOverwriteMode=dynamic")
try:
    spark.sql("insert overwrite events values (3, 1), (4, 2)")
except Exception as error:
    print(str(error)[:350])
print_result([3, 4], sorted(row.id for row in spark.table("events").collect()))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
