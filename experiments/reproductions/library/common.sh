# Sourced by a directory's common.sh, which sets DEFAULT_START_OPTIONS for `cluster start`.
# Requires LISTGUARD (the launcher) and BASE_PORT. Spark scripts use SPARK_SUBMIT (default: spark-submit, PySpark 3.5).
set -u
: "${LISTGUARD:?set LISTGUARD to bin/listguard}" "${BASE_PORT:?set BASE_PORT to the first of 200 free ports}"
SCRIPT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[1]}")" && pwd)
WORK_DIRECTORY=$(mktemp -d)
ATOMIC_PROTOCOL=spark.sql.sources.commitProtocolClass=io.listguard.hadoop.spark.AtomicCommitProtocol
export AWS_EC2_METADATA_DISABLED=true CONTROL=${CONTROL:-0} WORK_DIRECTORY

stop_cluster() {
  "$LISTGUARD" cluster stop --directory "$WORK_DIRECTORY/cluster" >/dev/null 2>&1
  rm -rf "$WORK_DIRECTORY"
}

# Arguments are passed to `cluster start`.
start_cluster() {
  # Optional: CLUSTER_DIRECTORY names a running cluster to use instead.
  if [ -n "${CLUSTER_DIRECTORY:-}" ]; then source "$CLUSTER_DIRECTORY/cluster.env"; echo "logs: $WORK_DIRECTORY"; return; fi
  trap stop_cluster EXIT
  "$LISTGUARD" cluster start --directory "$WORK_DIRECTORY/cluster" --base-port "$BASE_PORT" \
    "${DEFAULT_START_OPTIONS[@]}" "$@" >"$WORK_DIRECTORY/start.log" 2>&1 || { cat "$WORK_DIRECTORY/start.log"; exit 2; }
  source "$WORK_DIRECTORY/cluster/cluster.env"
  # On a loaded machine, the first mutation of a new cluster can exceed the client's timeout.
  "$LISTGUARD" mkdir -p /warm-up 2>/dev/null || "$LISTGUARD" mkdir -p /warm-up || exit 2
}

# PySpark finds the file system in a --jars file only if fs.listguard.impl names it.
run_spark() {
  run_spark_submit --conf spark.hadoop.fs.listguard.impl=io.listguard.hadoop.ListGuardFileSystem "$@"
}

# Arguments are passed to spark-submit. Spark's log goes to $WORK_DIRECTORY/stderr.log.
run_spark_submit() {
  (cd "$WORK_DIRECTORY" && SPARK_LOCAL_IP=127.0.0.1 "${SPARK_SUBMIT:-spark-submit}" \
    --master "${SPARK_MASTER:-local[2]}" --driver-memory 700m --driver-java-options "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m" \
    --conf spark.ui.enabled=false --conf spark.driver.host=127.0.0.1 --conf spark.driver.bindAddress=127.0.0.1 \
    --conf "spark.driver.port=$((BASE_PORT + 180))" --conf "spark.blockManager.port=$((BASE_PORT + 190))" \
    --conf spark.port.maxRetries=8 --conf "spark.local.dir=$WORK_DIRECTORY" \
    --jars "$("$LISTGUARD" classpath)" "$@" 2>>"$WORK_DIRECTORY/stderr.log")
}

# Runs a command that prints "RESULT: pass" or "RESULT: fail", and exits 0, 1, or 2 if it printed neither.
exit_with_result() {
  "$@" | tee "$WORK_DIRECTORY/stdout.log"
  grep -q '^RESULT: fail' "$WORK_DIRECTORY/stdout.log" && exit 1
  grep -q '^RESULT: pass' "$WORK_DIRECTORY/stdout.log" && exit 0
  tail -n 30 "$WORK_DIRECTORY/stderr.log" 2>/dev/null
  exit 2
}

# Runs a single-file Java program with the client's libraries. Arguments are passed to java.
run_java() {
  local library_directory
  library_directory=$(dirname "$("$LISTGUARD" classpath)")/../lib
  java -XX:TieredStopAtLevel=1 -cp "$library_directory/*" "$@" 2>>"$WORK_DIRECTORY/stderr.log"
}

# Runs a single-file Java program with the Hadoop jar. SPARK_JARS is a directory with Hadoop's client jars.
run_hadoop_java() {
  local jars
  jars=$(ls "${SPARK_JARS:?set SPARK_JARS}"/{hadoop-client-*,slf4j-api*,commons-logging*} | tr '\n' ':')
  java -XX:TieredStopAtLevel=1 -cp "$jars$("$LISTGUARD" classpath):$HADOOP_CONF_DIR" "$@" 2>>"$WORK_DIRECTORY/stderr.log"
}

# As run_spark, with two executor processes. The workers write to SPARK_HOME/work, so SPARK_HOME is a directory of links.
run_spark_cluster() {
  local installation
  installation=$(python3 -c 'import pyspark; print(pyspark.__path__[0])')
  mkdir -p "$WORK_DIRECTORY/spark-home"
  ln -sf "$installation"/{bin,jars,python} "$WORK_DIRECTORY/spark-home/"
  SPARK_HOME=$WORK_DIRECTORY/spark-home PYTHONPATH=$SCRIPT_DIRECTORY SPARK_MASTER='local-cluster[2,1,600]' run_spark \
    --conf spark.executor.memory=600m --conf spark.executor.extraJavaOptions=-XX:TieredStopAtLevel=1 \
    --conf spark.scheduler.minRegisteredResourcesRatio=1 --conf spark.cores.max=2 "$@"
}
