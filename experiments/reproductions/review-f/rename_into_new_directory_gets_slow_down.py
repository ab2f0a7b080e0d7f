#!/usr/bin/env python3
"""One client repeatedly puts and deletes `output/heartbeat` through gateway 1. Another renames files into `output/`
through gateway 0. The keys differ, so every rename must succeed (P74, P77).
CONTROL=1 keeps one other file under `output/`, so that no rename has to create that directory."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_parameters import IS_CONTROL, check_result, run_case

DURATION_SECONDS = 60
PAIR_COUNT = 6


def run_client_pair(cluster, prefix):
    client, other_client = cluster.create_client(0), cluster.create_client(1)
    source, destination = prefix[:-1] + "-input/", prefix[:-1] + "-output/"
    client.put_object(source + "other")
    if IS_CONTROL:
        client.put_object(destination + "other")
    finished = threading.Event()

    def write_heartbeats():
        while not finished.wait(0.2):
            other_client.put_object(destination + "heartbeat")
            other_client.send_request("DELETE", destination + "heartbeat")

    writer = threading.Thread(target=write_heartbeats, daemon=True)
    writer.start()
    deadline, results = time.monotonic() + DURATION_SECONDS, []
    while time.monotonic() < deadline:
        name = f"file-{len(results)}"
        client.put_object(source + name)
        start_time = time.monotonic()
        response = client.rename_object(source + name, destination + name)
        results.append((response.summary, round(time.monotonic() - start_time, 1)))
        if response.status == 200:
            client.send_request("DELETE", destination + name)
        else:
            print(response.body, flush=True)
        time.sleep(1)
    finished.set()
    writer.join()
    print("status and seconds of each rename:", results)
    return [result for result in results if result[0] != "200"]


def run_renames(cluster, prefix):
    with ThreadPoolExecutor(PAIR_COUNT) as executor:
        failures = executor.map(lambda index: run_client_pair(cluster, f"{prefix[:-1]}-{index}/"), range(PAIR_COUNT))
    yield check_result("the failed renames", [], sum(failures, []))


run_case(run_renames, "--gateways", "2", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
