#!/usr/bin/env python3
"""Writes a job's output through the S3 gateway, commits it with one rename and reads it back.

Run it after sourcing a cluster's cluster.env. It deletes its output at the end.
"""

import os
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import boto3

TASK_COUNT = 20
ROWS_PER_TASK = 100
BUCKET = os.environ["LISTGUARD_BUCKET"]

s3 = boto3.client(
    "s3",
    endpoint_url=os.environ["LISTGUARD_GATEWAY_ENDPOINT"],
    region_name=os.environ["AWS_REGION"],
    aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
)


def write_task_output(key: str) -> None:
    rows = "".join(f"{row_index},{row_index**2}\n" for row_index in range(ROWS_PER_TASK))
    s3.put_object(Bucket=BUCKET, Key=key, Body=rows.encode(), IfNoneMatch="*")


def list_keys(prefix: str) -> list[str]:
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def count_rows(key: str) -> int:
    return sum(1 for _ in s3.get_object(Bucket=BUCKET, Key=key)["Body"].iter_lines())


def main() -> None:
    job_id = uuid.uuid4()
    temporary_prefix = f"python-example/_temporary/{job_id}/"
    output_prefix = f"python-example/job={job_id}/"

    with ThreadPoolExecutor(max_workers=8) as executor:
        task_keys = [f"{temporary_prefix}part-{index:05}.csv" for index in range(TASK_COUNT)]
        list(executor.map(write_task_output, task_keys))

    s3.rename_object(
        Bucket=BUCKET,
        RenameSource=quote(f"{BUCKET}/{temporary_prefix}"),
        Key=output_prefix,
        DestinationIfNoneMatch="*",
    )

    output_keys = list_keys(output_prefix)
    print("temporary_file_count", len(list_keys(temporary_prefix)))
    print("committed_file_count", len(output_keys))
    print("row_count", sum(map(count_rows, output_keys)))

    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in output_keys]})
    print("remaining_file_count", len(list_keys(output_prefix)))


if __name__ == "__main__":
    main()
