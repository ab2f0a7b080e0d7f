#!/usr/bin/env python3
"""Reads snapshots with Spark, DuckDB and Dask while their table is overwritten every 4 s.

Usage: read_beside_overwrites.py SECONDS SPARK_CLASS_PATH HTTPFS_EXTENSION
It needs a sourced cluster.env without TLS, and `listguard`, `duckdb` and the Python package.
Every overwrite reuses the file names, and every fifth is followed by a new snapshot. Each read picks
one of the snapshots at random. `dask_live` reads the table itself, as a control that must fail.
"""
import collections
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import dask.dataframe
import pandas

import listguard

ROW_COUNT = 1000
PATH = f"/snapshot-reads-{time.time_ns()}/events"
TABLE = os.environ["LISTGUARD_BUCKET"] + PATH
seconds, spark_class_path, httpfs_extension = sys.argv[1:]
snapshot_versions: list[int] = []
counts: collections.Counter[str] = collections.Counter()


def overwrite_table(version: int) -> None:
    rows = pandas.DataFrame({"version": [version] * ROW_COUNT})
    with listguard.stage_overwrite(TABLE, keep_names=True) as output:
        dask.dataframe.from_pandas(rows, npartitions=8).to_parquet(output.url)
    counts["overwrite_count"] += 1
    if version % 5 == 1:
        subprocess.run(["listguard", "snapshot", "create", PATH, f"v{version}"], check=True, capture_output=True)
        snapshot_versions.append(version)


def read_with_dask(path: str) -> tuple[int, int]:
    versions = dask.dataframe.read_parquet(f"listguard://{path}")["version"].compute()
    return len(versions), int(versions.sum())


def read_with_duckdb(path: str) -> tuple[int, int]:
    statements = f"""
        SET autoinstall_known_extensions = false; LOAD '{httpfs_extension}';
        CREATE SECRET (TYPE s3, ENDPOINT '{os.environ["LISTGUARD_GATEWAY_ENDPOINT"].removeprefix("http://")}',
          URL_STYLE 'path', USE_SSL false, REGION '{os.environ["AWS_REGION"]}',
          KEY_ID '{os.environ["AWS_ACCESS_KEY_ID"]}', SECRET '{os.environ["AWS_SECRET_ACCESS_KEY"]}');
        SELECT count(*), sum(version) FROM 's3://{path}/**/*.parquet';"""
    result = subprocess.run(["duckdb", "-unsigned", "-bail", "-csv"], input=statements, text=True, stdout=subprocess.PIPE, check=True)
    row_count, version_sum = result.stdout.split()[-1].split(",")
    return int(row_count), int(version_sum)


def read_with_spark(path: str) -> tuple[int, int]:
    assert spark.stdin is not None and spark.stdout is not None
    print(f"listguard://{path}", file=spark.stdin, flush=True)
    row_count, version_sum = spark.stdout.readline().split()
    return int(row_count), int(version_sum)


def repeat_reads(name: str, read_table: Callable[[str], tuple[int, int]]) -> None:
    while time.monotonic() < end_time:
        version = random.choice(snapshot_versions)
        try:
            if name == "dask_live":
                row_count, version_sum = read_table(TABLE)
                is_right = row_count == ROW_COUNT and version_sum % ROW_COUNT == 0
            else:
                is_right = read_table(f"{TABLE}/.snapshot/v{version}") == (ROW_COUNT, ROW_COUNT * version)
            counts[f"{name}_{'right' if is_right else 'wrong'}_count"] += 1
        except Exception as error:
            counts[f"{name}_failed_count"] += 1
            print(name, repr(error)[:200], file=sys.stderr)
        time.sleep(0.5)


jar = subprocess.run(["listguard", "classpath"], text=True, capture_output=True, check=True).stdout.strip()
directory = Path(__file__).parent
spark = subprocess.Popen(
    ["java", f"@{directory}/../../examples/spark/jvm.options", "-cp", f"{os.environ['HADOOP_CONF_DIR']}:{jar}:{spark_class_path}",
     f"{directory}/SnapshotReader.java"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
overwrite_table(1)
read_with_spark(f"{TABLE}/.snapshot/v1")
end_time = time.monotonic() + float(seconds)
readers = {"spark": read_with_spark, "duckdb": read_with_duckdb, "dask": read_with_dask, "dask_live": read_with_dask}
threads = [threading.Thread(target=repeat_reads, args=reader) for reader in readers.items()]
for thread in threads:
    thread.start()
for number in range(2, int(float(seconds) / 4) + 2):
    overwrite_table(number)
    time.sleep(max(0.0, end_time - float(seconds) + 4 * (number - 1) - time.monotonic()))
for thread in threads:
    thread.join()
spark.communicate()
for figure in sorted(counts.items()):
    print(*figure)
violation_count = sum(counts[f"{name}_{result}_count"] for name in ("spark", "duckdb", "dask") for result in ("wrong", "failed"))
print("violation_count", violation_count)
sys.exit(1 if violation_count else 0)
