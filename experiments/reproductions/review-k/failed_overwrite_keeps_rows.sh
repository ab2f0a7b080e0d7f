#!/usr/bin/env bash
# Fails overwrites of several kinds with the stock committer or in Hive format. Each must keep the old rows.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import ROOT_URI, create_session, describe_outcome, print_result, read_ids

spark = create_session()
spark.conf.set("hive.exec.dynamic.partition.mode", "nonstrict")
spark.conf.set("mapreduce.fileoutputcommitter.algorithm.version", "2")
FAILING_ROWS = "SELECT if(id = 12, raise_error('bad row'), id) AS id, 1 AS a, 1 AS b FROM range(10, 13, 1, 3)"
path = f"{ROOT_URI}/events"
spark.sql(f"CREATE TABLE events (id LONG, a INT, b INT) USING json PARTITIONED BY (a, b) LOCATION '{path}'")
spark.sql(f"ALTER TABLE events ADD PARTITION (a=1, b=1) LOCATION '{path}/inner/x' PARTITION (a=1, b=2) LOCATION '{path}_out' PARTITION (a=1, b=3) LOCATION '{path}_out/three'")
spark.sql("INSERT INTO events VALUES (1,1,1), (2,1,2), (3,1,3), (4,2,1), (5,1,4)")
expected = read_ids(spark, "events")
rows = spark.sql(FAILING_ROWS)
results = []
for overwrite in [
    lambda: spark.sql(f"INSERT OVERWRITE events {FAILING_ROWS}"),
    lambda: spark.sql(f"INSERT OVERWRITE events PARTITION (a=1, b) SELECT id, b FROM ({FAILING_ROWS})"),
    lambda: spark.sql(f"INSERT OVERWRITE events PARTITION (a=1, b=4) SELECT id FROM ({FAILING_ROWS})"),
    lambda: spark.sql(f"INSERT OVERWRITE DIRECTORY '{path}' USING json {FAILING_ROWS}"),
    lambda: rows.write.mode("overwrite").option("path", path).saveAsTable("events"),
    lambda: rows.write.mode("overwrite").option("path", path).format("hive").saveAsTable("events"),
    lambda: rows.write.mode("overwrite").option("path", path).option("partitionOverwriteMode", "dynamic").partitionBy("a", "b").format("json").saveAsTable("events"),
    lambda: rows.write.mode("overwrite").option("path", path).format("hive").option("fileFormat", "parquet").saveAsTable("events"),
]:
    try:
        overwrite()
        print("succeeded")
    except Exception as error:
        print(describe_outcome(error))
    results.append(read_ids(spark, "events"))
    print(results[-1], [row.tableName for row in spark.sql("SHOW TABLES").collect()], flush=True)
print_result([expected] * len(results), results)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
