#!/usr/bin/env bash
# ADD PARTITION ... LOCATION runs during an insert into that partition. Both succeed, and the inserted rows are in no partition (P71).
# Uses a Hive metastore. CONTROL=1 adds the partition before the insert starts.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
spark.sql("CREATE TABLE events (id LONG, day INT) USING parquet PARTITIONED BY (day)")
add_partition = f"ALTER TABLE events ADD PARTITION (day = 1) LOCATION '{ROOT_URI}/external'"
if IS_CONTROL:
    spark.sql(add_partition)
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT {suspend}(id), 1 FROM range(10, 12, 1, 1)"))
if not IS_CONTROL:
    spark.sql(add_partition)
error = job.finish_job()
print("the insert", describe_outcome(error))
print_result([] if error else ["10", "11"], read_ids(spark, "events"))
PYTHON
CATALOG=hive PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
