#!/usr/bin/env bash
# A Spark overwrite with version 1 of the stock committer replaces all files of a protected directory (P41).
# CONTROL=1 uses version 2, whose overwrite is refused.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
import subprocess
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, print_result

spark = SparkSession.builder.getOrCreate()
output = f"{ROOT_URI}/orders"
spark.range(0, 100, 1, 2).write.json(output)
subprocess.run([os.environ["LISTGUARD"], "protect", "/" + output.split("/", 3)[3]], check=True)
try:
    writer = spark.range(0, 1, 1, 1).write.option("mapreduce.fileoutputcommitter.algorithm.version", 2 if IS_CONTROL else 1)
    writer.mode("overwrite").json(output)
    outcome = "succeeded"
except Exception as error:
    outcome = "refused" if "is protected" in str(error) else str(error)[:300]
print_result(("refused", 100), (outcome, spark.read.schema("id long").json(output).count()))
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
