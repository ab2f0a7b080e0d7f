#!/usr/bin/env python3
"""The reply to DeleteObject of `table/` is lost. Another client sees the directory gone and creates it again.
boto3's retry then deletes the new directory (P3, P16). CONTROL=1 delivers the reply."""
from library.gateway import IS_CONTROL, check_result, run_case
from retry_support import create_boto_client, start_proxy


def run_retried_delete(cluster, prefix):
    client = cluster.create_client()
    client.put_object(prefix + "other")
    client.put_object(prefix + "table/", b"")
    observations = []

    def create_directory():
        observations.append(client.list_keys(prefix + "table/"))
        observations.append(cluster.run_command("mkdir", f"/{prefix}table").returncode)
        observations.append(client.list_keys(prefix + "table/"))

    s3 = create_boto_client(cluster, start_proxy(cluster, create_directory, drop_reply=not IS_CONTROL))
    response = s3.delete_object(Bucket=client.bucket, Key=prefix + "table/")
    assert observations == [[], 0, [prefix + "table/"]], observations
    print("retries:", response["ResponseMetadata"]["RetryAttempts"])
    yield check_result("the directory that was created after the delete", [prefix + "table/"], client.list_keys(prefix + "table/"))


run_case(run_retried_delete, "--gateways", "1", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
