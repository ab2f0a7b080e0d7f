#!/usr/bin/env bash
# The index loses its quorum for 15 s during a job commit of the stock v1 committer, and the caller repeats commitJob. The repeat
# succeeds and deletes the files that the first call had collected (P68). CONTROL=1 omits the outage.
source "$(dirname "$0")/common.sh"
start_cluster
NODES=${CLUSTER_DIRECTORY:-$WORK_DIRECTORY/cluster}
exit_with_result run_hadoop_java "$SCRIPT_DIRECTORY/RepeatedStockCommit.java" $(cut -d' ' -f1 "$NODES"/index-{0,1}/pid | grep -E '^[0-9]+$')
