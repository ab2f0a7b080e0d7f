#!/usr/bin/env bash
# In PySpark 3.5, a failed saveAsTable overwrite with the default format and committer loses an OLD table of Hive format (K2).
# CONTROL=1 creates the old table with USING.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import sys
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.enableHiveSupport().getOrCreate()
if sys.argv[1] == "setup":
    spark.sql(f"create database sales location '{ROOT_URI}/sales'")
    spark.sql("create table sales.orders (id long)" + (" using parquet" if IS_CONTROL else ""))
    spark.sql("insert into sales.orders values (1), (2), (3)")
    sys.exit()
try:
    spark.range(0, 3, 1, 1).selectExpr("cast(assert_true(id < 0) as long) as id").write.mode("overwrite").saveAsTable("sales.orders")
    sys.exit("the overwrite was expected to fail")
except Exception as error:
    print("overwrite failed:", type(error).__name__)
print_result(3, spark.table("sales.orders").count() if spark.catalog.tableExists("sales.orders") else "no table")
PYTHON
export PYTHONPATH=$SCRIPT_DIRECTORY
run_spark "$WORK_DIRECTORY/job.py" setup || exit 2
exit_with_result run_spark "$WORK_DIRECTORY/job.py" overwrite
