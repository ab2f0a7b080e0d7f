#!/usr/bin/env bash
# An S3 client pages through warehouse/orders/, which never changes, by its last key. A Spark job commits to warehouse/clicks.
# The next page, and each restart of the loop for up to 120 s, gets 400 InvalidRequest (P74, P75). CONTROL=1 uses the stock committer.
source "$(dirname "$0")/common.sh"
start_cluster
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os
from pyspark.sql import SparkSession
from library.gateway import Cluster
from library.spark import IS_CONTROL, ROOT_URI, print_result

client = Cluster(os.environ.get("CLUSTER_DIRECTORY") or os.environ["WORK_DIRECTORY"] + "/cluster").create_client()
prefix = ROOT_URI.split("/", 3)[3] + "/warehouse/orders/"
for index in range(4):
    client.put_object(f"{prefix}part-{index}")
spark = SparkSession.builder.getOrCreate()
spark.range(3).write.json(f"{ROOT_URI}/warm-up")
query = {"list-type": 2, "prefix": prefix, "max-keys": 2}


def read_first_page():
    return client.list_page(query)[0][-1]


def read_second_page(last_key):
    response = client.send_request("GET", None, query={**query, "start-after": last_key})
    print(response.summary, response.body[:300] if response.status != 200 else "")
    return response.status


last_key = read_first_page()
options = {"mapreduce.fileoutputcommitter.algorithm.version": "1"} if IS_CONTROL else {}
spark.range(3).write.options(**options).json(f"{ROOT_URI}/warehouse/clicks")
print_result({"next page": 200, "restarted loop": 200}, {"next page": read_second_page(last_key), "restarted loop": read_second_page(read_first_page())})
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
