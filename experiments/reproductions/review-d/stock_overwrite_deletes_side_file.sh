#!/usr/bin/env bash
# A file that a job writes straight to its output is deleted by the commit of an overwrite with version 1 of the stock committer,
# which is the setting that K38 advises for such jobs. The job succeeds. A local directory keeps the file. CONTROL=1 uses version 2.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from pyspark.sql import SparkSession
from library.spark import IS_CONTROL, ROOT_URI, SuspendedJob, print_result

spark = SparkSession.builder.getOrCreate()
outcomes = []
for output in (f"file://{os.environ['WORK_DIRECTORY']}/events", f"{ROOT_URI}/events"):
    spark.range(0, 5, 1, 1).write.json(output)

    def overwrite_output(function_name):
        writer = spark.range(0, 3, 1, 1).selectExpr(f"{function_name}(id) as id").write.mode("overwrite")
        writer.option("mapreduce.fileoutputcommitter.algorithm.version", 2 if IS_CONTROL else 1).json(output)

    job = SuspendedJob(spark, overwrite_output)
    side_file = spark._jvm.org.apache.hadoop.fs.Path(f"{output}/_rejected/part-0")
    file_system = side_file.getFileSystem(spark._jsc.hadoopConfiguration())
    file_system.create(side_file).close()
    outcomes.append((job.finish_job(), file_system.exists(side_file)))
print_result([(None, True), (None, True)], outcomes)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
