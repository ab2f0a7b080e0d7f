#!/usr/bin/env bash
# An insert adds a partition while INSERT OVERWRITE of the whole table runs. The overwrite deletes its files and leaves it in the catalog,
# so a later INSERT OVERWRITE ... IF NOT EXISTS succeeds and writes nothing (P71). CONTROL=1 inserts before the overwrite starts.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, print_result, read_ids

spark = create_session()
spark.sql("CREATE TABLE events (id LONG, day LONG) USING parquet PARTITIONED BY (day)")
if IS_CONTROL:
    spark.sql("INSERT INTO events VALUES (2, 2)")
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT OVERWRITE events SELECT {suspend}(id), 1 FROM range(10, 11, 1, 1)"))
if not IS_CONTROL:
    spark.sql("INSERT INTO events VALUES (2, 2)")
assert job.finish_job() is None
print("after the overwrite:", read_ids(spark, "events"), [row[0] for row in spark.sql("SHOW PARTITIONS events").collect()])
spark.sql("INSERT OVERWRITE events PARTITION (day = 2) IF NOT EXISTS VALUES (20)")
print_result(["10", "20"], read_ids(spark, "events"))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
