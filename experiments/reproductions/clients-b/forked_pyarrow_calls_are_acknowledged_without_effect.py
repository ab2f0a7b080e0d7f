#!/usr/bin/env python3
"""Successive forked workers use pyarrow's S3FileSystem. Its AWS SDK gives each child the same sequence of amz-sdk-invocation-id
values, and the gateway acknowledges the later workers' calls as retries without applying them (P3, P12, P74).
CONTROL=1 starts the workers with "spawn". Arguments are passed to `cluster start`."""
import multiprocessing
import pyarrow.fs
from library.gateway import *


def create_file_system(environment):
    return pyarrow.fs.S3FileSystem(
        access_key=environment["AWS_ACCESS_KEY_ID"], secret_key=environment["AWS_SECRET_ACCESS_KEY"], region=environment["AWS_REGION"],
        endpoint_override=environment["LISTGUARD_GATEWAY_ENDPOINT"], connect_timeout=60, request_timeout=60)


def publish_report(environment, directory, content):
    file_system = create_file_system(environment)
    with file_system.open_output_stream(f"{directory}report.tmp") as stream:
        stream.write(content)
    file_system.move(f"{directory}report.tmp", f"{directory}report.csv")


def delete_report(environment, directory):
    create_file_system(environment).delete_file(f"{directory}report.csv")


def run_worker(function, *arguments):
    worker = multiprocessing.get_context("spawn" if IS_CONTROL else "fork").Process(target=function, args=arguments)
    worker.start()
    worker.join()
    assert worker.exitcode == 0, f"{function.__name__} exited with {worker.exitcode}"


def check_forked_workers(cluster, prefix):
    client, environment = cluster.create_client(), cluster.environment
    directory = f"{client.bucket}/{prefix}"
    # The parent's first request seeds the generator that its children inherit.
    create_file_system(environment).get_file_info(f"{directory}input")

    def list_files():
        return [key.removeprefix(prefix) for key in client.list_keys(prefix) if not key.endswith("/")]

    for content in (b"first run", b"second run"):
        run_worker(publish_report, environment, directory, content)
    yield check_result("content after the second move", b"second run", client.send_request("GET", f"{prefix}report.csv").body)
    yield check_result("listing after the second move", ["report.csv"], list_files())
    for content in (b"third run", b"fourth run"):
        client.put_object(f"{prefix}report.csv", content)
        run_worker(delete_report, environment, directory)
    yield check_result("the file is listed after the second delete", False, "report.csv" in list_files())


if __name__ == "__main__":
    run_case(check_forked_workers, *sys.argv[1:])
