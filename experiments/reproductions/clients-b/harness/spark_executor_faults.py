"""Writes tables with speculation enabled while this driver's executors are paused and killed, and checks the rows.
Run it with run_spark_cluster. The argument is the duration in seconds."""
import collections, os, pathlib, random, signal, sys, threading, time
from pyspark.sql import SparkSession, functions
from library.spark import ROOT_URI

spark = (SparkSession.builder.config("spark.speculation", "true").config("spark.speculation.multiplier", "1")
         .config("spark.speculation.quantile", "0.1").config("spark.speculation.efficiency.enabled", "false")
         .config("spark.task.maxFailures", "20").config("spark.deploy.maxExecutorRetries", "-1").getOrCreate())
driver_pid, writing = spark._jvm.java.lang.ProcessHandle.current().pid(), threading.Event()
root = spark._jvm.org.apache.hadoop.fs.Path(ROOT_URI)
file_system = root.getFileSystem(spark._jsc.hadoopConfiguration())
file_system.mkdirs(root)


def find_executor_pids():
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if int((process / "stat").read_text().rsplit(")", 1)[1].split()[1]) == driver_pid and b"CoarseGrainedExecutorBackend" in (process / "cmdline").read_bytes():
                yield int(process.name)
        except OSError:
            pass


def inject_faults():
    while writing.wait():
        time.sleep(random.uniform(0.5, 4))
        for pid in random.sample(pids := list(find_executor_pids()), min(1, len(pids))):
            try:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(random.uniform(0.5, 4))
                os.kill(pid, signal.SIGKILL if random.random() < 0.06 else signal.SIGCONT)
            except OSError:
                pass


threading.Thread(target=inject_faults, daemon=True).start()
expected, deadline, failed, job_index = {}, time.time() + float(sys.argv[1]), False, 0
while time.time() < deadline:
    mode = ["overwrite", "append", "dynamic", "rdd", "text"][job_index % 5]
    job_index += 1
    ids = range(job_index * 1000, job_index * 1000 + 120)
    # Each attempt assigns its rows to other partitions.
    frame = spark.range(ids.start, ids.stop, 1, 8).withColumn("p", functions.expr("pmod(hash(reflect('java.util.UUID', 'randomUUID')), 3)"))
    writing.set()
    if mode in ("rdd", "text"):
        path, rdd = f"{ROOT_URI}/rdd{job_index}", spark.sparkContext.parallelize(ids, 8)
        if mode == "text":
            rdd.saveAsTextFile(path)
        else:
            rdd.map(lambda value: (None, str(value))).saveAsNewAPIHadoopFile(
                path, "org.apache.hadoop.mapreduce.lib.output.TextOutputFormat", "org.apache.hadoop.io.NullWritable", "org.apache.hadoop.io.Text")
        writing.clear()
        rows, expected_rows = [int(row.value) for row in spark.read.text(path).collect()], list(ids)
    else:
        (frame.write.mode("append" if mode == "append" else "overwrite").option("partitionOverwriteMode", "dynamic" if mode == "dynamic" else "static")
         .partitionBy("p").parquet(f"{ROOT_URI}/table"))
        writing.clear()
        expected_rows = expected["table"] = (expected["table"] if mode == "append" else []) + list(ids)
        rows = [row.id for row in spark.read.schema("id long, p int").parquet(f"{ROOT_URI}/table").collect()]
    failed |= sorted(rows) != expected_rows
    print(mode, len(rows), sorted(rows) == expected_rows, [status.getPath().getName()[:12] for status in file_system.listStatus(root)], flush=True)
print("RESULT:", "fail" if failed else "pass")
