#!/usr/bin/env bash
# ALTER TABLE RENAME runs during an INSERT INTO an unpartitioned managed table. Both succeed, and the inserted rows are in no table (P68, P71).
# CONTROL=1 renames after the insert.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
spark.sql("CREATE TABLE events (id LONG) USING parquet")
spark.sql("INSERT INTO events VALUES (1)")
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT {suspend}(id) FROM range(10, 12, 1, 1)"))
if IS_CONTROL:
    job.finish_job()
spark.sql("ALTER TABLE events RENAME TO archive")
error = job.finish_job()
print("the insert", describe_outcome(error))
print_result(["1"] if error else ["1", "10", "11"], read_ids(spark, "archive"))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
