#!/usr/bin/env bash
# A failed job changes no file (P68), and only OutcomeUnknownException may hide a published job (P72). If the index becomes
# unreachable just after it answered the commit, INSERT INTO throws NotAppliedException with its rows published. CONTROL=1 omits the outage.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from outage_support import IndexProxy
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

proxy = IndexProxy()
spark = SparkSession.builder.config("spark.hadoop.fs.listguard.endpoints", proxy.endpoints).getOrCreate()
spark.sql(f"create table events (id long) using json location '{ROOT_URI}/events'")
spark.sql("insert into events values (1)")
job = SuspendedJob(spark, lambda function: spark.sql(f"insert into events select {function}(id) from range(100, 101, 1, 1)"))
if not IS_CONTROL:
    proxy.schedule_outage(b"/published", "after_reply", 30)
error = job.finish_job()
assert IS_CONTROL or proxy.pattern is None, "The trigger request was not sent"
proxy.wait_until_outage_ends()
print("insert:", str(error or "succeeded")[:160])
ids = sorted(row.id for row in spark.read.schema("id long").json(f"{ROOT_URI}/events").collect())
print_result([1] if error and "OutcomeUnknownException" not in str(error) else [1, 100], ids)
PYTHON
LISTGUARD_DISCOVERY=false PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --conf "$ATOMIC_PROTOCOL" "$WORK_DIRECTORY/job.py"
