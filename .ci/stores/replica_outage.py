"""Copies the demo's output. Once it measures, restarts a container replica and lists the store."""

import os
import pathlib
import signal
import subprocess
import sys
import time

import boto3

BUCKET = os.environ["LISTGUARD_BUCKET"]
OUTAGE_START_SECONDS = 20
OUTAGE_SECONDS = 20
LISTING_SECONDS = 30
OLD_KEYS = {f"outage/old-{index}" for index in range(20)}
NEW_KEYS = {f"outage/new-{index}" for index in range(20)}

store = boto3.client(
    "s3",
    endpoint_url=os.environ["LISTGUARD_STORE_ENDPOINT"],
    region_name=os.environ["AWS_REGION"],
    aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    config=boto3.session.Config(request_checksum_calculation="when_required"),
)


def put_objects(keys):
    for key in keys:
        store.put_object(Bucket=BUCKET, Key=key, Body=b"content")


def replace_objects_during_outage(store_directory):
    put_objects(OLD_KEYS)
    time.sleep(OUTAGE_START_SECONDS)
    os.kill(int((store_directory / "container-2.pid").read_text()), signal.SIGKILL)
    for key in OLD_KEYS:
        store.delete_object(Bucket=BUCKET, Key=key)
    put_objects(NEW_KEYS)
    time.sleep(OUTAGE_SECONDS)
    replica = subprocess.Popen(
        ["swift-container-server", store_directory / "container-2.conf"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    with open(store_directory / "pids", "a") as pids:
        print(replica.pid, file=pids)


def count_wrong_listings():
    start = time.monotonic()
    listing_count = 0
    wrong_seconds = []
    while time.monotonic() - start < LISTING_SECONDS:
        page = store.list_objects_v2(Bucket=BUCKET, Prefix="outage/")
        listing_count += 1
        if {entry["Key"] for entry in page.get("Contents", [])} != NEW_KEYS:
            wrong_seconds.append(time.monotonic() - start)
        time.sleep(0.1)
    print("outage_direct_listing_count", listing_count)
    print("outage_direct_wrong_listing_count", len(wrong_seconds))
    print("outage_last_wrong_listing_seconds", round(max(wrong_seconds, default=0)))
    return len(wrong_seconds)


def replicate_containers(store_directory):
    """Runs one pass of the replicator, which a deployment runs as a daemon."""
    for name in ("container-0.conf", "container-1.conf"):
        subprocess.run(["swift-container-replicator", store_directory / name, "--once"], check=True)


def main():
    store_directory = pathlib.Path(sys.argv[1])
    wrong_listing_count = 0
    for line in sys.stdin:
        print(line, end="", flush=True)
        if "measuring" in line:
            replace_objects_during_outage(store_directory)
            wrong_listing_count = count_wrong_listings()
            replicate_containers(store_directory)
    if wrong_listing_count == 0:
        sys.exit("Inconclusive: the direct reader got no wrong listing")


if __name__ == "__main__":
    main()
