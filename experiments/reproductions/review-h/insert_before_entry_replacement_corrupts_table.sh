#!/usr/bin/env bash
# A saveAsTable overwrite changes a table from Parquet to ORC. An insert that started earlier commits after the overwrite's files
# and before its catalog entry. Both succeed, and the insert's rows are lost or the table is unreadable (P71).
# CONTROL=1 lets the insert commit after the overwrite has returned.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import time
from concurrent.futures import ThreadPoolExecutor
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, create_session, describe_outcome, print_result, read_ids

PARTITION_COUNT = 60  # Spark lists them between the commit and the creation of the entry.
spark = create_session()


def overwrite_table():
    rows = spark.range(100, 100 + PARTITION_COUNT, 1, 1).selectExpr("id", "id AS day")
    rows.write.mode("overwrite").format("orc").partitionBy("day").saveAsTable("events")


spark.range(0, 1, 1, 1).selectExpr("id", "id AS day").write.partitionBy("day").saveAsTable("events")
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT {suspend}(id), 100 FROM range(10, 12, 1, 1)"))
overwrite = ThreadPoolExecutor().submit(overwrite_table)
new_partition = spark._jvm.org.apache.hadoop.fs.Path(f"{ROOT_URI}/warehouse/events/day=100")
file_system = new_partition.getFileSystem(spark._jsc.hadoopConfiguration())
while not overwrite.done() and (IS_CONTROL or not file_system.exists(new_partition)):
    time.sleep(0.02)
error = job.finish_job()
overwrite.result()
print("the overwrite succeeded, and the insert", describe_outcome(error))
ids = read_ids(spark, "events")
print_result(PARTITION_COUNT + (0 if error else 2), ids if ids == "unreadable" else len(ids))
PYTHON
SPARK_MASTER='local[4]' PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
