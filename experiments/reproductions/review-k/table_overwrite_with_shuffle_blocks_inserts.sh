#!/usr/bin/env bash
# SPARK_SUBMIT must be that of Spark 4. After a successful mode("overwrite").saveAsTable that has a shuffle
# and changes the columns, every insert into the table fails (P68, P71). CONTROL=1 omits the shuffle.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, create_session, describe_outcome, print_result, read_ids

spark = create_session()
print("Spark", spark.version)
spark.range(0, 3, 1, 1).write.saveAsTable("events")
rows = spark.range(10, 12, 1, 1).selectExpr("id", "1 AS total")
(rows if IS_CONTROL else rows.repartition(2)).write.mode("overwrite").saveAsTable("events")
location = spark._jvm.org.apache.hadoop.fs.Path(spark.conf.get("spark.sql.warehouse.dir") + "/events")
print([status.getPath().getName()[:28] for status in location.getFileSystem(spark._jsc.hadoopConfiguration()).listStatus(location)])
try:
    spark.sql("INSERT INTO events VALUES (20, 1)")
except Exception as error:
    print("the insert failed:", *str(error).splitlines()[:2])
print_result(["10", "11", "20"], read_ids(spark, "events"))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
