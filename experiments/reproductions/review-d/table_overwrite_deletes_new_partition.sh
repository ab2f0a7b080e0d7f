#!/usr/bin/env bash
# A saveAsTable overwrite to a new path succeeds, and deletes its own new files where the old managed table had a partition.
# A local directory keeps all rows. CONTROL=1 puts that partition outside the new path.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.getOrCreate()
row_counts = []
for database, root in (("local", f"file://{os.environ['WORK_DIRECTORY']}/root"), ("guarded", ROOT_URI)):
    table = f"{database}.orders"
    rows = spark.range(0, 100, 1, 1).selectExpr("id", "id % 2 as day")
    spark.sql(f"create database {database} location '{root}/warehouse'")
    rows.where("day = 0").write.partitionBy("day").saveAsTable(table)
    spark.sql(f"alter table {table} add partition (day = 1) location '{root}/{'other' if IS_CONTROL else 'orders'}/day=1'")
    rows.write.mode("overwrite").partitionBy("day").option("path", f"{root}/orders").saveAsTable(table)
    row_counts.append(spark.table(table).count())
print_result([100, 100], row_counts)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
