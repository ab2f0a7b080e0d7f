#!/usr/bin/env bash
# SPARK_SUBMIT must be that of Spark 4.1 or 4.2. A mode("overwrite").saveAsTable whose job fails loses the old table and its files (P68).
# CONTROL=1 uses insertInto instead.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, create_session, describe_outcome, print_result, read_ids

spark = create_session()
print("Spark", spark.version)
spark.range(0, 3, 1, 1).write.saveAsTable("events")
writer = spark.range(10, 13, 1, 1).selectExpr("if(id = 12, raise_error('bad row'), id) AS id").write.mode("overwrite")
try:
    writer.insertInto("events") if IS_CONTROL else writer.saveAsTable("events")
    raise SystemExit("The overwrite succeeded")
except Exception as error:
    print("the overwrite", describe_outcome(error))
location = spark._jvm.org.apache.hadoop.fs.Path(spark.conf.get("spark.sql.warehouse.dir") + "/events")
print("the table's directory exists:", location.getFileSystem(spark._jsc.hadoopConfiguration()).exists(location))
print_result(["0", "1", "2"], read_ids(spark, "events") if spark.catalog.tableExists("events") else "no table")
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
