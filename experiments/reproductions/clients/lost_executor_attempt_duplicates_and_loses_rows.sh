#!/usr/bin/env bash
# The executors die after one task's commit and before it reports success. Spark reruns the indeterminate shuffle of
# RDD.repartition and every result task. The atomic committer keeps the failed attempt's files and discards the retry's,
# so the successful job has duplicated and missing rows (P69). CONTROL=1 omits the kill; STOCK=1 uses the stock v1 committer.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
from pyspark.sql import SparkSession
from executor_kill_support import delay_executor_replies, kill_executors_after_task_commit
from library.spark import IS_CONTROL, ROOT_URI, print_result

ROW_COUNT = 10_000
spark = delay_executor_replies(SparkSession.builder).getOrCreate()
killed = None if IS_CONTROL else kill_executors_after_task_commit(spark, ROOT_URI)
rows = spark.sparkContext.parallelize(range(ROW_COUNT), 24).distinct(2).repartition(4).map(lambda value: (value,))
spark.createDataFrame(rows, "id long").write.json(f"{ROOT_URI}/events")
assert IS_CONTROL or killed.is_set(), "No executor was killed"
ids = [row.id for row in spark.read.schema("id long").json(f"{ROOT_URI}/events").collect()]
print_result({"missing": 0, "duplicated": 0}, {"missing": ROW_COUNT - len(set(ids)), "duplicated": len(ids) - len(set(ids))})
PYTHON
COMMITTER=$ATOMIC_PROTOCOL
[ "${STOCK:-0}" = 1 ] && COMMITTER=spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version=1
exit_with_result run_spark_cluster --conf "$COMMITTER" "$WORK_DIRECTORY/job.py"
