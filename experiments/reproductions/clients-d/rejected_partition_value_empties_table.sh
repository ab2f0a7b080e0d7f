#!/usr/bin/env bash
# INSERT OVERWRITE writes a partition value of 300 characters, which the Hive metastore rejects after the job commit.
# The statement fails, but the table's old rows are deleted and it reads as empty (P68, P72). CONTROL=1 uses 30 characters.
# LOCAL=1 puts the table in a local directory.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from library.spark import IS_CONTROL, create_session, describe_outcome, print_result, read_ids

spark = create_session()
location = f"LOCATION 'file://{os.environ['WORK_DIRECTORY']}/events'" if os.environ.get("LOCAL") == "1" else ""
spark.sql(f"CREATE TABLE events (id long, source string) USING parquet PARTITIONED BY (source) {location}")
spark.sql("INSERT INTO events VALUES (1, 'a'), (2, 'b')")
try:
    spark.sql(f"INSERT OVERWRITE events VALUES (10, 'c'), (11, repeat('x', {30 if IS_CONTROL else 300}))")
    error = None
except Exception as failure:
    error = failure
print("the overwrite", describe_outcome(error))
is_reported_as_published = error is not None and "is published" in str(error)
actual = read_ids(spark, "events")
print_result(actual if is_reported_as_published else ["1", "2"] if error else ["10", "11"], actual)
PYTHON
CATALOG=hive PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
