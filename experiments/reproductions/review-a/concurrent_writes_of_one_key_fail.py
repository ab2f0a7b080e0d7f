#!/usr/bin/env python3
"""Concurrent unconditional copies to one key, and concurrent puts and deletes of one marker, fail after boto3's standard retries.

CONTROL=1 gives each thread its own key.
"""
import collections, boto3, botocore.config, botocore.exceptions
from concurrent.futures import ThreadPoolExecutor
from library.gateway import *


def run_trials(cluster, prefix):
    client = cluster.create_client()
    client.put_object(prefix + "source")
    s3 = boto3.client("s3", endpoint_url="http://" + client.address, region_name=client.region, aws_access_key_id=client.key_pair[0],
                      aws_secret_access_key=client.key_pair[1], config=botocore.config.Config(retries={"mode": "standard"}, max_pool_connections=16))

    def copy_object(suffix, call_index):
        s3.copy_object(Bucket=client.bucket, Key=f"{prefix}latest{suffix}", CopySource=f"{client.bucket}/{prefix}source")

    def toggle_marker(suffix, call_index):
        (s3.delete_object if call_index % 2 else s3.put_object)(Bucket=client.bucket, Key=f"{prefix}table{suffix}/")

    for operation in copy_object, toggle_marker:
        error_codes = []

        def send_calls(thread_index):
            for call_index in range(10):
                try:
                    operation(thread_index if IS_CONTROL else "", call_index)
                except botocore.exceptions.ClientError as error:
                    error_codes.append(error.response["Error"]["Code"])

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(send_calls, range(16)))
        yield check_result(f"{operation.__name__}: failures in 160 calls", {}, dict(collections.Counter(error_codes)))


os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
run_case(run_trials, "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
