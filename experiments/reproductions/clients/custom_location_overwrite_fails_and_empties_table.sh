#!/usr/bin/env bash
# A job that may change a partition with a custom location keeps the stock committer (P70). For JSON, CSV and ORC it gets
# MapReduceCommitter instead, which without _SUCCESS markers refuses the job after Spark has deleted the table's files.
# CONTROL=1 selects the stock committer explicitly. DefaultCommitProtocol is the default of Scala, Java and PySpark 4 sessions.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.config("spark.hadoop.mapreduce.fileoutputcommitter.marksuccessfuljobs", "false").getOrCreate()
if IS_CONTROL:
    spark.conf.set("mapreduce.fileoutputcommitter.algorithm.version", "1")
spark.sql(f"create table events (id long, day int) using json partitioned by (day) location '{ROOT_URI}/events'")
spark.sql("insert into events values (1, 1)")
spark.sql(f"alter table events add partition (day = 2) location '{ROOT_URI}/archive'")
try:
    spark.sql("insert overwrite events values (101, 1), (102, 2)")
except Exception as error:
    print("overwrite failed:", str(error)[:260])
spark.sql("refresh table events")
print_result([101, 102], sorted(row.id for row in spark.table("events").collect()))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark \
  --conf spark.sql.sources.commitProtocolClass=io.listguard.hadoop.spark.DefaultCommitProtocol "$WORK_DIRECTORY/job.py"
