#!/usr/bin/env bash
# With a Hive metastore, ALTER TABLE ... RENAME TO PARTITION hides the partition's rows if its column's name has an uppercase letter.
# The same statements keep the rows in a local directory. CONTROL=1 uses a lowercase name.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from library.spark import IS_CONTROL, ROOT_URI, create_session, print_result, read_ids

spark = create_session()
column, ids = "day" if IS_CONTROL else "Day", []
for database, location in (("on_disk", f"file://{os.environ['WORK_DIRECTORY']}/on_disk"), ("guarded", f"{ROOT_URI}/guarded")):
    spark.sql(f"CREATE DATABASE {database} LOCATION '{location}'")
    spark.sql(f"CREATE TABLE {database}.events (id LONG, {column} STRING) USING parquet PARTITIONED BY ({column})")
    spark.sql(f"INSERT INTO {database}.events VALUES (1, 'a')")
    spark.sql(f"ALTER TABLE {database}.events PARTITION ({column} = 'a') RENAME TO PARTITION ({column} = 'b')")
    ids.append(read_ids(spark, f"{database}.events"))
print_result([["1"], ["1"]], ids)
PYTHON
CATALOG=hive PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
