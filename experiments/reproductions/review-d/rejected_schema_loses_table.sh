#!/usr/bin/env bash
# A saveAsTable overwrite whose schema the Hive metastore rejects, here for the column "round((id / 3), 2)", fails and loses the table (K2).
# CONTROL=1 gives the column a valid name, and fails in a task instead.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.enableHiveSupport().getOrCreate()
spark.sql(f"create database sales location '{ROOT_URI}/sales'")
spark.range(0, 100, 1, 1).write.saveAsTable("sales.orders")
column = "cast(assert_true(id < 0) as long) as ratio" if IS_CONTROL else "round(id / 3, 2)"
try:
    spark.range(0, 3, 1, 1).selectExpr("id", column).write.mode("overwrite").saveAsTable("sales.orders")
    raise SystemExit("the overwrite was expected to fail")
except Exception as error:
    print("overwrite failed:", str(error)[:160])
row_count = spark.read.parquet(f"{ROOT_URI}/sales/orders").count()
print_result((True, 100), (spark.catalog.tableExists("sales.orders"), row_count))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
