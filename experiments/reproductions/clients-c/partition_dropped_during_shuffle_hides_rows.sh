#!/usr/bin/env bash
# With spark.sql.optimizer.plannedWrite.enabled=false, a partition is dropped during the shuffle of an insert into it.
# The insert succeeds, and its rows are hidden (P71). CONTROL=1 leaves that setting at its default.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
spark.conf.set("spark.sql.optimizer.plannedWrite.enabled", IS_CONTROL)
spark.sql("CREATE TABLE events (id LONG, day LONG) USING parquet PARTITIONED BY (day)")
spark.sql("INSERT INTO events VALUES (1, 1)")
job = SuspendedJob(spark, lambda suspend: spark.sql(f"INSERT INTO events SELECT /*+ REPARTITION(2) */ {suspend}(id), 1 FROM range(10, 12, 1, 1)"))
spark.sql("ALTER TABLE events DROP PARTITION (day = 1)")
error = job.finish_job()
print("the insert", describe_outcome(error))
print_result([] if error else ["10", "11"], read_ids(spark, "events"))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
