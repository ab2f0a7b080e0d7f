#!/usr/bin/env bash
# A Spark job names a subclass of the stock committer that stages outside its output. If the output does not exist at the commit,
# the job succeeds with _SUCCESS and without rows (P68, P70). CONTROL=1 appends to a directory that exists.
source "$(dirname "$0")/common.sh"
start_cluster
javac -proc:none -cp "$(ls "${SPARK_JARS:?set SPARK_JARS}"/hadoop-client-api-*)" -d "$WORK_DIRECTORY/classes" "$SCRIPT_DIRECTORY/ExternalStagingCommitter.java" || exit 2
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.config("spark.sql.sources.outputCommitterClass", "ExternalStagingCommitter").getOrCreate()
row_counts = []
for output in (f"file://{os.environ['WORK_DIRECTORY']}/events", f"{ROOT_URI}/events"):
    path = spark._jvm.org.apache.hadoop.fs.Path(output)
    file_system = path.getFileSystem(spark._jsc.hadoopConfiguration())
    if IS_CONTROL:
        file_system.mkdirs(path)
    spark.range(0, 100, 1, 4).write.mode("append" if IS_CONTROL else "overwrite").json(output)
    print(output, [status.getPath().getName()[:21] for status in file_system.listStatus(path)])
    row_counts.append(spark.read.schema("id long").json(output).count())
print_result([100, 100], row_counts)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark --driver-class-path "$WORK_DIRECTORY/classes" "$WORK_DIRECTORY/job.py"
