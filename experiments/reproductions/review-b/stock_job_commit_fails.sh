#!/usr/bin/env bash
# Jobs that version 1 of the stock committer commits on other file systems (P68). Arguments select cases.
# CONTROL=1 omits each case's trigger.
source "$(dirname "$0")/common.sh"
start_cluster
[ $# -gt 0 ] || set -- empty-task file-at-directory directory-at-file large
exit_with_result run_hadoop_java -Xmx1g "$SCRIPT_DIRECTORY/StockJobCommitCases.java" "$@"
