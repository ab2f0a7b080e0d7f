"""Helpers for PySpark jobs."""
import os
import pathlib
import time
from concurrent.futures import ThreadPoolExecutor

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROOT_URI = f"{os.environ['LISTGUARD_URI']}/case-{os.getpid()}"


class SuspendedJob:
    """Runs job(function_name) in a thread. Its task blocks in the SQL function function_name until finish_job()."""

    def __init__(self, spark, job):
        name = f"suspend_{os.urandom(4).hex()}"
        started_file = pathlib.Path(os.environ["WORK_DIRECTORY"], name + ".started")
        released_file = self.released_file = started_file.with_suffix(".released")

        def wait_until_released(value):
            started_file.touch()
            while not released_file.exists():
                time.sleep(0.1)
            return value

        spark.udf.register(name, wait_until_released, "long")
        self.future = ThreadPoolExecutor().submit(job, name)
        while not started_file.exists() and not self.future.done():
            time.sleep(0.1)

    def finish_job(self):
        """Returns the job's exception, or None if it succeeded."""
        self.released_file.touch()
        return self.future.exception()


def print_result(expected, actual):
    print(f"expected {expected}\ngot      {actual}")
    print("RESULT:", "pass" if actual == expected else "fail", flush=True)


def create_session():
    """CATALOG=hive uses an embedded Hive metastore, and STOCK=1 version 1 of the stock committer."""
    from pyspark.sql import SparkSession
    builder = SparkSession.builder.config("spark.sql.warehouse.dir", f"{ROOT_URI}/warehouse")
    if os.environ.get("CATALOG") == "hive":
        builder = builder.enableHiveSupport().config("spark.hadoop.hive.exec.scratchdir", f"file://{os.environ['WORK_DIRECTORY']}/scratch")
    if os.environ.get("STOCK") == "1":
        builder = builder.config("spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version", "1")
    return builder.getOrCreate()


def read_ids(spark, table):
    """Returns the sorted values of the column id as strings, or "unreadable"."""
    spark.catalog.refreshTable(table)
    try:
        return sorted(str(row.id) for row in spark.table(table).collect())
    except Exception:
        return "unreadable"


def describe_outcome(error):
    return "succeeded" if error is None else f"failed ({str(error).splitlines()[0][:80]})"
