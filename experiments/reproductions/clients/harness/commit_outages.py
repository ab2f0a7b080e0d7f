"""Starts a 25 s outage at each step of a task or job commit. A successful append must add its rows once, and a failed one none."""
from pyspark.sql import SparkSession
from outage_support import IndexProxy
from library.spark import ROOT_URI, SuspendedJob

proxy = IndexProxy()
spark = SparkSession.builder.config("spark.hadoop.fs.listguard.endpoints", proxy.endpoints).getOrCreate()
cases = [(b"/published", mode) for mode in ["after_reply", "before_reply", "before_request"]]
cases += [(b"/_SUCCESS", "after_reply"), (b"/_SUCCESS", "before_reply"), (b"/sealed", "before_reply"), (b"/committed/", "before_reply")]
for index, (pattern, mode) in enumerate(cases):
    spark.sql(f"create table t{index} (id long) using json location '{ROOT_URI}/t{index}'")
    spark.sql(f"insert into t{index} values (1)")
    job = SuspendedJob(spark, lambda function: spark.sql(f"insert into t{index} select {function}(id) from range(100, 101, 1, 1)"))
    proxy.schedule_outage(pattern, mode, 25)
    error = job.finish_job()
    proxy.wait_until_outage_ends()
    ids = sorted(row.id for row in spark.read.schema("id long").json(f"{ROOT_URI}/t{index}").collect())
    print("consistent" if ids == ([1] if error else [1, 100]) else "VIOLATION", pattern, mode, proxy.end_time > 0, ids, str(error or "succeeded")[:1800], flush=True)
