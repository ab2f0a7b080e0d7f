#!/usr/bin/env bash
# During an insert, its table STORED AS PARQUET is dropped and created STORED AS ORC. The insert succeeds, and the table is unreadable (P71).
# CONTROL=1 creates both tables with USING.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
format_clause = "USING" if IS_CONTROL else "STORED AS"
spark.sql(f"CREATE TABLE events (id LONG) {format_clause} parquet")
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT {suspend}(id) FROM range(10, 12, 1, 1)"))
spark.sql("DROP TABLE events")
spark.sql(f"CREATE TABLE events (id LONG) {format_clause} orc")
spark.sql("INSERT INTO events VALUES (1)")
error = job.finish_job()
print("the insert", describe_outcome(error))
print_result(["1"] if error else ["1", "10", "11"], read_ids(spark, "events"))
PYTHON
CATALOG=hive PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
