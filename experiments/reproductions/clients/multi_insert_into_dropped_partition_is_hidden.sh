#!/usr/bin/env bash
# Needs PySpark 4 on PATH.
# An insert into a catalog partition that another job dropped must fail (P71). In a multi-insert it succeeds, and the table
# never shows its rows. CONTROL=1 uses a single INSERT.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import time
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

spark = SparkSession.builder.getOrCreate()
assert spark.version >= "4", spark.version
spark.sql(f"create table events (id long, day int) using json partitioned by (day) location '{ROOT_URI}/events'")
spark.sql("insert into events values (1, 1)")
second_insert = "" if IS_CONTROL else " insert into events partition (day = 7) select 700"
job = SuspendedJob(spark, lambda function: spark.sql(
    f"from range(100, 101, 1, 1) insert into events partition (day = 1) select {function}(id)" + second_insert))
spark.sql("insert overwrite events values (200, 2)")
time.sleep(3)
error = job.finish_job()
print("insert:", str(error or "succeeded")[:250])
spark.sql("refresh table events")
print_result([200] if error else [100, 200, 700], sorted(row.id for row in spark.table("events").collect()))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --conf "$ATOMIC_PROTOCOL" "$WORK_DIRECTORY/job.py"
