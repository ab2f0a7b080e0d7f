#!/usr/bin/env python3
"""The reply to a CopyObject with CopySourceIfMatch is lost, and another client overwrites the source.
boto3's retry gets 412, although the copy has replaced its destination (P76). CONTROL=1 delivers the reply."""
from botocore.exceptions import ClientError

from library.gateway import IS_CONTROL, check_result, run_case
from retry_support import create_boto_client, start_proxy


def run_retried_copy(cluster, prefix):
    client = cluster.create_client()
    etag = client.put_object(prefix + "source", b"version 1")
    client.put_object(prefix + "destination", b"old")
    endpoint = start_proxy(cluster, lambda: client.put_object(prefix + "source", b"version 2"), drop_reply=not IS_CONTROL)
    try:
        create_boto_client(cluster, endpoint).copy_object(Bucket=client.bucket, Key=prefix + "destination", CopySourceIfMatch=etag,
                                                          CopySource={"Bucket": client.bucket, "Key": prefix + "source"})
        result = "success"
    except ClientError as error:
        result = error.response["Error"]["Code"]
    yield check_result("the result and the destination", ("success", b"version 1"), (result, client.send_request("GET", prefix + "destination").body))


run_case(run_retried_copy, "--gateways", "1", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
