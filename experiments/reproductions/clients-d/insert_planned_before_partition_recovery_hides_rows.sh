#!/usr/bin/env bash
# A session reads a partitioned table just after saveAsTable has replaced its entry, while Spark still recovers its partitions.
# That session's later inserts succeed, but add no partition to the catalog, so no other session reads their rows (P71).
# CONTROL=1 reads the table only after saveAsTable has returned.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from concurrent.futures import ThreadPoolExecutor
from library.spark import IS_CONTROL, create_session, describe_outcome, print_result, read_ids

spark = create_session()
other_session = spark.newSession()
other_session.catalog.tableExists("events")


def replace_table(partition_count):
    spark.range(0, partition_count, 1, 1).selectExpr("id", "id AS day").write.mode("overwrite").partitionBy("day").saveAsTable("events")


replace_table(1)
overwrite = ThreadPoolExecutor().submit(replace_table, 60)
while not IS_CONTROL and not overwrite.done():
    try:
        other_session.catalog.refreshTable("events")
        plan = other_session.table("events")._jdf.queryExecution().analyzed()
        # Spark reads an entry without catalog partitions through an InMemoryFileIndex. This only observes which entry the session cached.
        if "InMemoryFileIndex" in plan.child().relation().location().toString():
            break
    except Exception:
        pass  # The entry is absent between its drop and its creation.
overwrite.result()
try:
    other_session.sql("INSERT INTO events VALUES (1000, 1000)")
    error = None
except Exception as failure:
    error = failure
print("the insert, which started after saveAsTable returned,", describe_outcome(error))
print_result({"row 1000 is readable": error is None}, {"row 1000 is readable": "1000" in read_ids(spark, "events")})
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
