#!/usr/bin/env bash
# During an insert, saveAsTable replaces its JSON table by one whose column name differs only in case.
# The insert succeeds, and its values are read as null (P71).
# CONTROL=1 replaces the table before the insert starts.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
spark.range(0, 1, 1, 1).toDF("ID").write.format("json").saveAsTable("events")


def replace_table():
    spark.range(1, 2, 1, 1).write.mode("overwrite").format("json").saveAsTable("events")


if IS_CONTROL:
    replace_table()
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT {suspend}(id) FROM range(10, 12, 1, 1)"))
if not IS_CONTROL:
    replace_table()
error = job.finish_job()
print("the insert", describe_outcome(error))
print_result(["1"] if error else ["1", "10", "11"], read_ids(spark, "events"))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
