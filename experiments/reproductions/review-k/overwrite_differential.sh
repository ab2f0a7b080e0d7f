#!/usr/bin/env bash
# Runs each overwrite scenario on listguard:// and on a local directory, and compares the outcomes.
# CATALOG=hive and STOCK=1 are described in library/spark.py. SCENARIOS is a regular expression of scenario names.
source "$(dirname "$0")/common.sh"
start_cluster
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --conf spark.sql.shuffle.partitions=2 "$SCRIPT_DIRECTORY/overwrite_differential.py"
