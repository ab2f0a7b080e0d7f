#!/usr/bin/env bash
# Runs spark_write_differential.py. Exits 1 if a case prints FAIL or DIFFERENT.
source "$(dirname "$0")/../common.sh"
start_cluster
PYTHONPATH=$SCRIPT_DIRECTORY run_spark --conf spark.sql.shuffle.partitions=1 "$SCRIPT_DIRECTORY/harness/spark_write_differential.py" "$@" | tee "$WORK_DIRECTORY/stdout.log"
! grep -qE '^(FAIL|DIFFERENT)' "$WORK_DIRECTORY/stdout.log"
