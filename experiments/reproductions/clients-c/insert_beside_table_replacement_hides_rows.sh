#!/usr/bin/env bash
# A table is replaced by one with another layout while an insert runs. The insert publishes files of the old layout, which
# empty the new table, hide its rows or make it unreadable (P68, P71, P72). CONTROL=1 replaces the table after the insert.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from library.spark import IS_CONTROL, SuspendedJob, create_session, describe_outcome, print_result, read_ids

spark = create_session()
new_rows = spark.sql("SELECT 5L AS id, 1L AS day")


def check_replacement(table, partitioning, statement, new_writer):
    """Returns whether the table equals the result of some serial order of the successful statements."""
    spark.sql(f"CREATE TABLE {table} (id LONG, day LONG) USING parquet {partitioning}")
    job = SuspendedJob(spark, lambda suspend: spark.sql(f"{statement} {table} SELECT {suspend}(id), 7 FROM range(10, 12, 1, 1)"))
    if IS_CONTROL:
        job.finish_job()
    new_writer.mode("overwrite").saveAsTable(table)
    error = job.finish_job()
    ids = read_ids(spark, table)
    print(f"{table}: {statement} {describe_outcome(error)}, ids {ids}", flush=True)
    return ids == ["5"] or (error is None and ids == (["10", "11"] if statement == "INSERT OVERWRITE" else ["10", "11", "5"]))


print_result([True, True, True], [
    check_replacement("added_partitioning", "", "INSERT OVERWRITE", new_rows.write.partitionBy("day")),
    check_replacement("removed_partitioning", "PARTITIONED BY (day)", "INSERT INTO", new_rows.write),
    check_replacement("changed_format", "", "INSERT INTO", new_rows.write.format("orc"))])
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
