#!/usr/bin/env bash
# With the default file system class, BulkDelete reports success for a producer's file that the store does not list yet,
# and the file is listed afterwards (P3). CONTROL=1 sets fs.listguard.impl to BulkDeleteFileSystem.
# HADOOP_JARS is a class path with Hadoop 3.4.1 or later (default: the jars that the build downloaded).
source "$(dirname "$0")/common.sh"
start_cluster
REPOSITORY=$HOME/.m2/repository
: "${HADOOP_JARS:=$(ls "$REPOSITORY"/org/apache/hadoop/hadoop-client-{api,runtime}/3.5.0/*.jar "$SPARK_JARS"/{slf4j-api,commons-logging}* | tr '\n' ':')}"
PUT_OBJECT='import os, sys, library.gateway as gateway_support
store = gateway_support.S3Client(os.environ["LISTGUARD_STORE_ENDPOINT"].removeprefix("http://"), os.environ)
store.send_request("HEAD", sys.argv[1])  # As S3A does before a create. The store caches the 404.
store.put_object(sys.argv[1])'
run_program() {
  PYTHONPATH=$SCRIPT_DIRECTORY java -XX:TieredStopAtLevel=1 -cp "$HADOOP_JARS:$("$LISTGUARD" classpath):$HADOOP_CONF_DIR" \
    "$SCRIPT_DIRECTORY/BulkDeleteMissesDirectWrite.java" python3 -c "$PUT_OBJECT" 2>>"$WORK_DIRECTORY/stderr.log"
}
exit_with_result run_program
