#!/usr/bin/env bash
# In PySpark 3.5 with spark.sql.streaming.fileStreamSink.ignoreMetadata=true, a failed saveAsTable overwrite of a Parquet table
# loses the table and its files (P68). CONTROL=1 leaves that setting at its default.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, ROOT_URI, create_session, print_result, read_ids

spark = create_session()
spark.conf.set("spark.sql.streaming.fileStreamSink.ignoreMetadata", not IS_CONTROL)
spark.range(2).write.saveAsTable("events")
try:
    spark.sql("SELECT CAST(raise_error('bad row') AS LONG) AS id FROM range(0, 2, 1, 1)").write.mode("overwrite").saveAsTable("events")
    raise SystemExit("The overwrite did not fail")
except Exception as error:
    assert "bad row" in str(error), error
path = spark._jvm.org.apache.hadoop.fs.Path(f"{ROOT_URI}/warehouse/events")
print("the table's directory exists:", path.getFileSystem(spark._jsc.hadoopConfiguration()).exists(path))
print_result(["0", "1"], read_ids(spark, "events") if spark.catalog.tableExists("events") else "no table")
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
