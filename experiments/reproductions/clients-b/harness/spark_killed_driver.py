"""Prints the table's state, and then overwrites it in a loop until its JVM is killed after the argument's seconds. Run it repeatedly with run_spark."""
import os, signal, sys, threading
from pyspark.sql import SparkSession, functions

spark = SparkSession.builder.getOrCreate()
table = os.environ["LISTGUARD_URI"] + "/killed/table"
path = spark._jvm.org.apache.hadoop.fs.Path(table)
file_system = path.getFileSystem(spark._jsc.hadoopConfiguration())
if file_system.exists(path):
    for pattern in (table, os.environ["LISTGUARD_URI"] + "/killed/*/*"):
        counts = spark.read.schema("id long, run long").json(pattern).groupBy("run").count().collect()
        print(counts, "RESULT:", "pass" if [row["count"] for row in counts] == [60] else "fail", flush=True)
    print([status.getPath().getName()[:14] for status in file_system.listStatus(path.getParent())], flush=True)
pid = spark._jvm.java.lang.ProcessHandle.current().pid()
for run in range(1000):
    spark.range(0, 60, 1, 6).select("id", functions.lit(run).alias("run"), (functions.col("id") % 3).alias("p")).write.mode("overwrite").partitionBy("p").json(table)
    if run == 0:
        threading.Timer(float(sys.argv[1]), os.kill, (pid, signal.SIGKILL)).start()
