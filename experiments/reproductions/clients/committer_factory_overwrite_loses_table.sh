#!/usr/bin/env bash
# spark.md says that the committer factory setting selects the atomic committer unconditionally for any engine, and that
# a failed job then changes no file (P68, P70). In PySpark 3.5 a failed overwrite deletes the table, and no warning is logged.
# CONTROL=1 also sets the commit protocol.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
import pathlib
from pyspark.sql import SparkSession
from library.spark import ROOT_URI, print_result

spark = SparkSession.builder.getOrCreate()
spark.range(3).write.json(f"{ROOT_URI}/events")
try:
    spark.sql("select cast(raise_error('invalid input') as long) id from range(1)").write.mode("overwrite").json(f"{ROOT_URI}/events")
    raise SystemExit("The overwrite was expected to fail")
except Exception:
    print("fallback warning logged:", "file by file" in pathlib.Path(os.environ["WORK_DIRECTORY"], "stderr.log").read_text())
try:
    ids = sorted(row.id for row in spark.read.schema("id long").json(f"{ROOT_URI}/events").collect())
except Exception as error:
    ids = str(error)[:100]
print_result([0, 1, 2], ids)
PYTHON
OPTIONS=(--conf spark.hadoop.mapreduce.outputcommitter.factory.scheme.listguard=io.listguard.hadoop.commit.AtomicCommitterFactory)
[ "$CONTROL" = 1 ] && OPTIONS+=(--conf "$ATOMIC_PROTOCOL")
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "${OPTIONS[@]}" "$WORK_DIRECTORY/job.py"
