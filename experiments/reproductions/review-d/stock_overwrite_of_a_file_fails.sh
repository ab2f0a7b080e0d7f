#!/usr/bin/env bash
# A Spark overwrite with version 1 of the stock committer fails if its output path is a file (P65). It works on a local directory.
# CONTROL=1 uses version 2.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.getOrCreate()
outcomes = []
for output in (f"file://{os.environ['WORK_DIRECTORY']}/report.json", f"{ROOT_URI}/report.json"):
    path = spark._jvm.org.apache.hadoop.fs.Path(output)
    path.getFileSystem(spark._jsc.hadoopConfiguration()).create(path).close()
    try:
        writer = spark.range(0, 3, 1, 1).write.option("mapreduce.fileoutputcommitter.algorithm.version", 2 if IS_CONTROL else 1)
        writer.mode("overwrite").json(output)
        outcomes.append(spark.read.schema("id long").json(output).count())
    except Exception as error:
        outcomes.append(str(error)[:200])
print_result([3, 3], outcomes)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
