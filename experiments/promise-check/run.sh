#!/usr/bin/env bash
# Runs one check on a new cluster, and stops the cluster. README.md describes the checks.
# Usage: run.sh LISTGUARD CLUSTER_DIRECTORY BASE_PORT CHECK SEED SECONDS [--set KEY=VALUE]...
set -euo pipefail
program=$(realpath "$1") directory=$(realpath -m "$2") base_port=$3 check=$4 seed=$5 seconds=$6
shift 6
cd "$(dirname "$0")"
export LC_ALL=C.UTF-8 AWS_EC2_METADATA_DISABLED=true PYTHONDONTWRITEBYTECODE=1
# Processes that are killed every few seconds would spend most of their CPU time in the optimizing compiler.
export JDK_JAVA_OPTIONS=-XX:TieredStopAtLevel=1

trap '"$program" cluster stop --directory "$directory"' EXIT
"$program" cluster start --directory "$directory" --base-port "$base_port" --max-lag 2s --store-nodes 1 --set reconciler.clock-margin=1s \
  --set store.longest-request=1s --set reconciler.ownership-grace=10s --set cluster.partitions=4 \
  --set index.split-threshold=8 --set node.threads=2 "$@"
# shellcheck disable=SC1091
source "$directory/cluster.env"

case $check in
  scenarios) python3 scenarios.py "$program" "$directory" ${SCENARIOS-} ;;
  direct) python3 direct_writers.py "$program" "$directory" "$seed" "$seconds" ;;
  restore) python3 direct_writers.py "$program" "$directory" "$seed" "$seconds" --restore ;;
  listings)
    python3 faults.py "$program" "$directory" "$seed" "$seconds" \
      java -cp "$(dirname "$program")/../lib/*" Listings.java /listings "$seed" "$seconds"
    ;;
  spark)
    # Spark cannot deserialize the functions of a program that runs from its source file.
    javac -proc:none -encoding UTF-8 -d "$directory/classes" -cp "$SPARK_JARS/*" SparkJobs.java
    python3 faults.py "$program" "$directory" "$seed" "$seconds" java @../../examples/spark/jvm.options \
      "-Dspark.driver.port=$((base_port + 180))" "-Dspark.blockManager.port=$((base_port + 190))" \
      -cp "$HADOOP_CONF_DIR:$("$program" classpath):$SPARK_JARS/*:$directory/classes" SparkJobs "$LISTGUARD_URI/spark" "$seed" "$seconds"
    ;;
  *) echo "Unknown CHECK '$check'" >&2 && exit 2 ;;
esac
