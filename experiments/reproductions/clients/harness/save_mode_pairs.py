"""Suspends job A, runs job B, and finishes A. Compares the rows with those of B and then A, run serially on a local directory."""
import itertools, random, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pyspark.sql import SparkSession
from library.spark import ROOT_URI, SuspendedJob

base_session = SparkSession.builder.config("spark.sql.shuffle.partitions", "1").getOrCreate()
base_session.sparkContext.setLogLevel("OFF")


def select_rows(spark, value, day):
    return spark.sql(f"select {value} id, {day} day from range(0, 1, 1, 1)")


def insert_dynamically(spark, value, day):
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
    select_rows(spark, value, day).write.mode("overwrite").insertInto("t")


JOBS = {
    "append": lambda s, v, d, uri: select_rows(s, v, d).write.insertInto("t"),
    "overwrite": lambda s, v, d, uri: select_rows(s, v, d).write.mode("overwrite").insertInto("t"),
    "dynamic": lambda s, v, d, uri: insert_dynamically(s, v, d),
    "static": lambda s, v, d, uri: s.sql(f"insert overwrite t partition (day={d}) select {v} from range(0,1,1,1)"),
    "static_empty": lambda s, v, d, uri: s.sql(f"insert overwrite t partition (day={d}) select id from range(0,1,1,1) where {v} < 0"),
    "if_not_exists": lambda s, v, d, uri: s.sql(f"insert overwrite t partition (day={d}) if not exists select {v} from range(0,1,1,1)"),
    "multi": lambda s, v, d, uri: s.sql(f"from range(0,1,1,1) insert overwrite t partition (day={d}) select {v} insert into t partition (day=7) select 7"),
    "table_overwrite": lambda s, v, d, uri: select_rows(s, v, d).write.mode("overwrite").format("json").partitionBy("day").option("path", uri).saveAsTable("t"),
}
local_root = "file:" + tempfile.mkdtemp()


def attempt_job(job, *arguments):
    try:
        job(*arguments)
    except Exception as error:
        return error


def run_pair(index, first, first_day, second, second_day):
    rows, error = {}, None
    for kind, root in [("listguard", ROOT_URI), ("local", local_root)]:
        uri, database = f"{root}/{index}/t", f"{kind}{index}"
        sessions = [base_session.newSession() for _ in range(2)]
        sessions[0].sql(f"create database {database} location '{root}/{index}/db'")
        for session in sessions:
            session.sql(f"use {database}")
        sessions[0].sql(f"create table t (id long, day int) using json partitioned by (day) location '{uri}'")
        select_rows(sessions[0], "id + 1", 1).write.insertInto("t")
        if kind == "listguard":
            suspended = SuspendedJob(sessions[0], lambda function: (sessions[0].sql(f"use {database}"), JOBS[first](sessions[0], f"{function}(id + 100)", first_day, uri)))
            second_error = attempt_job(JOBS[second], sessions[1], "id + 200", second_day, uri)
            error = suspended.finish_job()
        else:
            second_error or attempt_job(JOBS[second], sessions[1], "id + 200", second_day, uri)
            error or attempt_job(JOBS[first], sessions[0], "id + 100", first_day, uri)
        sessions[0].sql("refresh table t")
        rows[kind] = sorted(map(tuple, sessions[0].table("t").collect()))
    print("equal" if rows["local"] == rows["listguard"] else f"DIFFERENT {rows}", f"A={first}:{first_day} B={second}:{second_day}",
          repr(str(error or "")[:170]), repr(str(second_error or "")[:80]), flush=True)


pairs = [(a, x, b, y) for a, b in itertools.product(JOBS, JOBS) for x, y in [(1, 1), (2, 2), (1, 2)]]
random.Random(1).shuffle(pairs)
with ThreadPoolExecutor(2) as pool:
    for pair, error in zip(pairs, pool.map(lambda item: attempt_job(run_pair, item[0], *item[1]), enumerate(pairs))):
        if error:
            print("HARNESS ERROR", pair, str(error)[:200], flush=True)
