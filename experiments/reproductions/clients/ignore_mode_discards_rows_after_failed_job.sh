#!/usr/bin/env bash
# A mode("ignore") job may publish nothing only if another job has committed to its output (P71). A job that writes
# OUTPUT/day=9 and fails creates OUTPUT for its staging directory, so the ignore job succeeds and discards its rows.
# CONTROL=1 lets the failing job write to another table.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

spark = SparkSession.builder.getOrCreate()
table_uri = f"{ROOT_URI}/events"
ignore_job = SuspendedJob(spark, lambda function: spark.sql(f"select {function}(id) id, 1 day from range(0, 3, 1, 1)")
                          .write.mode("ignore").partitionBy("day").parquet(table_uri))
try:
    spark.sql("select cast(raise_error('invalid input') as long) id from range(1)") \
        .write.mode("append").parquet(f"{ROOT_URI}/{'other' if IS_CONTROL else 'events'}/day=9")
    raise SystemExit("The append was expected to fail")
except Exception:
    print("append job: failed")
error = ignore_job.finish_job()
print("ignore job:", str(error or "succeeded")[:250])
print_result([] if error else [0, 1, 2], sorted(row.id for row in spark.read.schema("id long").parquet(table_uri).collect()))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --conf "$ATOMIC_PROTOCOL" "$WORK_DIRECTORY/job.py"
