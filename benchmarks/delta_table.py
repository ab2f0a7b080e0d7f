"""The steps of benchmarks/vacuum. Usage: delta_table.py create|vacuum TABLE PARTITION_COUNT"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import pyarrow
from deltalake import DeltaTable, write_deltalake

BUCKET = os.environ["LISTGUARD_BUCKET"]
GATEWAY_ENDPOINT = os.environ["LISTGUARD_GATEWAY_ENDPOINT"]
CREDENTIALS = {
    "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
    "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
}
REGION = os.environ["AWS_REGION"]


def create_client(endpoint: str) -> Any:
    return boto3.client("s3", endpoint_url=endpoint, region_name=REGION, **CREDENTIALS)


def create_table(table: str, partition_count: int) -> None:
    """Uploads a table whose second version has replaced every file of its first."""
    store = create_client(os.environ["LISTGUARD_STORE_ENDPOINT"])
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(8) as threads:
        for version in (1, 2):
            rows = pyarrow.table(
                {"day": range(partition_count), "version": [version] * partition_count}
            )
            write_deltalake(directory, rows, partition_by=["day"], mode="overwrite")

        def upload_file(path: Path) -> None:
            key = f"{table}/{path.relative_to(directory)}"
            store.put_object(Bucket=BUCKET, Key=key, Body=path.read_bytes())

        list(threads.map(upload_file, filter(Path.is_file, Path(directory).rglob("*"))))


def vacuum_table(table: str, partition_count: int) -> None:
    options = {
        "aws_endpoint_url": GATEWAY_ENDPOINT,
        "aws_region": REGION,
        "aws_allow_http": "true",
        **CREDENTIALS,
    }
    delta_table = DeltaTable(f"s3://{BUCKET}/{table}", storage_options=options)
    start_time = time.monotonic()
    delta_table.vacuum(
        retention_hours=0, dry_run=False, enforce_retention_duration=False, full=True
    )
    elapsed_seconds = time.monotonic() - start_time

    pages = (
        create_client(GATEWAY_ENDPOINT)
        .get_paginator("list_objects_v2")
        .paginate(Bucket=BUCKET, Prefix=f"{table}/day=")
    )
    listed_uris = {f"s3://{BUCKET}/{key}" for key in pages.search("Contents[].Key")}
    if len(listed_uris) != partition_count or listed_uris != set(delta_table.file_uris()):
        sys.exit(f"{table} lists {len(listed_uris)} keys, expected its {partition_count} files")
    print(f"{table}_vacuum_seconds {elapsed_seconds:.1f}")


if __name__ == "__main__":
    {"create": create_table, "vacuum": vacuum_table}[sys.argv[1]](sys.argv[2], int(sys.argv[3]))
