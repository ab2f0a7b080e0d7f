#!/usr/bin/env bash
# A producer adds one file to each of 16 directories, and an overwrite with the stock committer fails in each just afterwards.
# Every directory must keep both of its files. CONTROL=1 waits for the lag bound before the overwrites.
source "$(dirname "$0")/common.sh"
start_cluster --max-lag 30s
cat >"$WORK_DIRECTORY/job.py" <<'PYTHON'
import os, time, boto3
from library.spark import IS_CONTROL, ROOT_URI, create_session, print_result

LAG_SECONDS = 30
BUCKET = os.environ["LISTGUARD_BUCKET"]
store = boto3.client("s3", endpoint_url=os.environ["LISTGUARD_STORE_ENDPOINT"], region_name=os.environ["AWS_REGION"],
                     aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"], aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"])
prefixes = [f"producer-{os.getpid()}/events-{number}" for number in range(16)]
for prefix in prefixes:
    store.put_object(Bucket=BUCKET, Key=f"{prefix}/first.json", Body=b'{"id": 1}')
spark = create_session()
spark.conf.set("mapreduce.fileoutputcommitter.algorithm.version", "2")
spark.range(1).write.json(f"{ROOT_URI}/warm-up")
time.sleep(LAG_SECONDS + 1)
rows = spark.range(100, 101, 1, 1).selectExpr("if(id = 100, raise_error('bad row'), id) AS id")


def put_second_file(prefix):
    store.put_object(Bucket=BUCKET, Key=f"{prefix}/second.json", Body=b'{"id": 2}')


if IS_CONTROL:
    for prefix in prefixes:
        put_second_file(prefix)
    time.sleep(LAG_SECONDS + 1)
for prefix in prefixes:
    if not IS_CONTROL:
        put_second_file(prefix)
    try:
        rows.write.mode("overwrite").json(f"{os.environ['LISTGUARD_URI']}/{prefix}")
        raise SystemExit("The overwrite succeeded")
    except Exception as error:
        print("failed in", "its task" if "bad row" in str(error) else "its setup")
time.sleep(2 * LAG_SECONDS)
print("keys", [entry["Key"].split("/", 1)[1] for entry in store.list_objects_v2(Bucket=BUCKET, Prefix=f"producer-{os.getpid()}/")["Contents"]])
print_result([[1, 2]] * len(prefixes),
             [sorted(row.id for row in spark.read.schema("id LONG").json(f"{os.environ['LISTGUARD_URI']}/{prefix}").collect()) for prefix in prefixes])
PYTHON
PYTHONPATH=$SCRIPT_DIRECTORY exit_with_result run_spark "$WORK_DIRECTORY/job.py"
