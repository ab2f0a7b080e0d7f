#!/usr/bin/env bash
# An open file of a merged directory must stay readable for L (5 s) after its delete (P59).
# CONTROL=1 releases the object by an overwrite instead.
source "$(dirname "$0")/common.sh"
start_cluster
PYTHONPATH=$SCRIPT_DIRECTORY python3 -c 'import os, sys, library.gateway as gateway_support
store = gateway_support.S3Client(os.environ["LISTGUARD_STORE_ENDPOINT"].removeprefix("http://"), os.environ)
for index in range(8): store.put_object(f"{sys.argv[1]}/part-{index}")' "table-$$" || exit 2
sleep 10
exit_with_result run_java -Xmx256m "$SCRIPT_DIRECTORY/OpenAdoptedFileAfterDelete.java" "/table-$$"
