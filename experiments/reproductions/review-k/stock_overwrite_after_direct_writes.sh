#!/usr/bin/env bash
# A producer writes 40 files to the bucket, and an overwrite with the stock committer starts after the last PUT returned.
# MODE=succeeding: the overwrite has a shuffle, and must succeed. MODE=failing: its task fails, and all 41 files must remain.
# CONTROL=1 waits for the lag bound before the overwrite.
source "$(dirname "$0")/common.sh"
start_cluster --max-lag 30s
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os, time, boto3
from library.spark import IS_CONTROL, ROOT_URI, create_session, describe_outcome, print_result

LAG_SECONDS = int(os.environ.get("LAG_SECONDS", "30"))
store = boto3.client("s3", endpoint_url=os.environ["LISTGUARD_STORE_ENDPOINT"], region_name=os.environ["AWS_REGION"],
                     aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"], aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"])
prefix = f"producer-{os.getpid()}/events"
output = f"{os.environ['LISTGUARD_URI']}/{prefix}"


def put_file(number):
    store.put_object(Bucket=os.environ["LISTGUARD_BUCKET"], Key=f"{prefix}/old-{number}.json", Body=b'{"id": %d}' % number)


def create_rows(is_failing):
    rows = spark.range(100, 102, 1, 1)
    return rows.selectExpr("if(id = 101, raise_error('bad row'), id) AS id") if is_failing else rows.repartition(2)


put_file(0)
listed_time = time.time() + LAG_SECONDS + 1
spark = create_session()
spark.conf.set("mapreduce.fileoutputcommitter.algorithm.version", "2")
create_rows(False).write.json(f"{ROOT_URI}/warm-up")
time.sleep(max(0, listed_time - time.time()))
for number in range(1, 41):
    put_file(number)
time.sleep(LAG_SECONDS + 1 if IS_CONTROL else 0)
is_failing = os.environ.get("MODE") == "failing"
try:
    create_rows(is_failing).write.mode("overwrite").json(output)
    print("the overwrite succeeded")
except Exception as error:
    print("the overwrite failed:", " ".join(str(error).splitlines()[:2])[:260])
time.sleep(LAG_SECONDS + 5)
print_result(41 if is_failing else 2, spark.read.schema("id LONG").json(output).count())
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
