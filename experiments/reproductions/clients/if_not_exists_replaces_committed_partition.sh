#!/usr/bin/env bash
# Of two concurrent INSERT OVERWRITE ... PARTITION ... IF NOT EXISTS, the second to commit must publish nothing (P71).
# If the partition's directory existed at its start, as after DROP PARTITION of an external table, it deletes the first job's rows.
# CONTROL=1 uses a partition that never existed.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import time
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

spark = SparkSession.builder.getOrCreate()


def read_ids():
    spark.sql("refresh table events")
    return sorted(row.id for row in spark.table("events").collect())


spark.sql(f"create table events (id long, day int) using parquet partitioned by (day) location '{ROOT_URI}/events'")
spark.sql("insert into events partition (day = 0) values (0)")
if not IS_CONTROL:
    spark.sql("insert into events partition (day = 1) values (1)")
    spark.sql("alter table events drop partition (day = 1)")
statement = "insert overwrite events partition (day = 1) if not exists "
second_job = SuspendedJob(spark, lambda function: spark.sql(statement + f"select {function}(id) from range(200, 203, 1, 1)"))
spark.sql(statement + "select id from range(100, 103, 1, 1)")
expected = read_ids()
assert expected == [0, 100, 101, 102], expected
time.sleep(3)
print("second job:", str(second_job.finish_job() or "succeeded")[:250])
print_result(expected, read_ids())
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --conf "$ATOMIC_PROTOCOL" "$WORK_DIRECTORY/job.py"
