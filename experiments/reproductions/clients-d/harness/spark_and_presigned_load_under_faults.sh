#!/usr/bin/env bash
# Runs spark_and_presigned_load_under_faults.py. SPARK_SUBMIT must be that of Spark 4, which lists a path as one snapshot.
source "$(dirname "$0")/../common.sh"
start_cluster
CLUSTER_DIRECTORY=${CLUSTER_DIRECTORY:-$WORK_DIRECTORY/cluster} SPARK_MASTER='local[4]' PYTHONPATH=$SCRIPT_DIRECTORY \
  exit_with_result run_spark "$SCRIPT_DIRECTORY/harness/spark_and_presigned_load_under_faults.py"
