#!/usr/bin/env bash
# Overwrites with the stock committer fail in a producer's directories. Each must keep its rows, and list the producer's next file.
source "$(dirname "$0")/common.sh"
start_cluster --max-lag 12s --index-nodes 1 --set simulator.lag-mode=worst-case
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os, time, boto3
from concurrent.futures import ThreadPoolExecutor
from library.spark import create_session, print_result, read_ids, describe_outcome

LAG_SECONDS = 12
BUCKET, URI = os.environ["LISTGUARD_BUCKET"], os.environ["LISTGUARD_URI"]
store = boto3.client("s3", endpoint_url=os.environ["LISTGUARD_STORE_ENDPOINT"], region_name=os.environ["AWS_REGION"],
                     aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"], aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"])
CASES = {"unlisted": [1, 2], "repeated": [1, 2], "later": [1, 2], "much-later": [1, 2], "partitioned": [1], "overwritten": [2]}


def put_row(case, name, row_id):
    store.put_object(Bucket=BUCKET, Key=f"producer/{case}/{name}.json", Body=b'{"id": %d}' % row_id)


def run_case(case):
    if case in ("unlisted", "repeated"):
        put_row(case, "second", 2)
    if case == "overwritten":
        put_row(case, "first", 2)
    for _ in range(3 if case == "repeated" else 1):
        try:
            writer = rows.write.mode("overwrite")
            (writer.partitionBy("p") if case == "partitioned" else writer).json(f"{URI}/producer/{case}")
        except Exception as error:
            print(case, "failed in", "its task" if "bad row" in str(error) else "its setup", flush=True)
    if case.endswith("later"):
        time.sleep(0 if case == "later" else 6)
        put_row(case, "second", 2)


def read_case(case):
    try:
        return sorted(row.id for row in spark.read.schema("id LONG").json(f"{URI}/producer/{case}").collect())
    except Exception as error:
        return str(error)[:200]


for case in CASES:
    put_row(case, "first", 1)
start_time = time.time()
spark = create_session()
spark.conf.set("mapreduce.fileoutputcommitter.algorithm.version", "2")
spark.range(1).write.json(f"{URI}/warm-up/output")
time.sleep(max(0, start_time + LAG_SECONDS + 1 - time.time()))
rows = spark.range(100, 104, 1, 4).selectExpr("if(id = 103, raise_error('bad row'), id) AS id", "id AS p")
list(ThreadPoolExecutor(len(CASES)).map(run_case, CASES))
for _ in range(3):
    time.sleep(LAG_SECONDS + 2)
    actual = {case: read_case(case) for case in CASES}
    print(actual, flush=True)
print("keys", [entry["Key"] for entry in store.list_objects_v2(Bucket=BUCKET, Prefix="producer/")["Contents"]])
print_result(CASES, actual)
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
