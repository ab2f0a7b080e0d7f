#!/usr/bin/env bash
# SPARK_SUBMIT must be that of Spark 4.3. After the SQL statement RESET, a mode("overwrite").saveAsTable whose job fails
# loses a table that the session has read before (P68). CONTROL=1 omits the RESET.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, create_session, describe_outcome, print_result, read_ids

spark = create_session()
print("Spark", spark.version)
spark.range(0, 3, 1, 1).write.saveAsTable("events")
spark.table("events").count()
if not IS_CONTROL:
    spark.sql("RESET")
try:
    spark.range(10, 13, 1, 1).selectExpr("if(id = 12, raise_error('bad row'), id) AS id").write.mode("overwrite").saveAsTable("events")
    raise SystemExit("The overwrite succeeded")
except Exception as error:
    print("the overwrite", describe_outcome(error))
print_result(["0", "1", "2"], read_ids(spark, "events") if spark.catalog.tableExists("events") else "no table")
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
