#!/usr/bin/env python3
"""Batches move DIRECTORY_COUNT subdirectories of a new directory into a table. Each later rename of the table must succeed within MAX_SECONDS.

The renames start DELAY_SECONDS after the batches. CONTROL=1 creates the subdirectories under _temporary, whose renames add no imports.
"""
import os, time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

DIRECTORY_COUNT, DELAY_SECONDS = int(os.environ.get("DIRECTORY_COUNT", 5000)), float(os.environ.get("DELAY_SECONDS", 19))
BATCH_SIZE, CALL_COUNT, MAX_SECONDS = 100, 3, 2


def check_cluster(cluster):
    bridge, root = Bridge(cluster), "/" + create_root_name()
    staging = f"{root}/_temporary" if IS_CONTROL else f"{root}/staging"
    for path in [root, f"{root}/table0", staging]:
        bridge.require_call("mkdir", path)
    map_concurrently(lambda index: bridge.send_call("mkdir", f"{staging}/p={index}"), range(DIRECTORY_COUNT), 64)
    # The subdirectories must be moved while the import of a new directory is pending, so they get a new one.
    new_root = "/" + create_root_name()
    bridge.require_call("rename", root, new_root)
    staging, root = staging.replace(root, new_root), new_root

    def move_directories(first_index):
        return bridge.send_call("batch", *(f"{parent}/p={index}" for index in range(first_index, first_index + BATCH_SIZE) for parent in (staging, f"{root}/table0")))[0]

    start = time.monotonic()
    statuses = map_concurrently(move_directories, range(0, DIRECTORY_COUNT, BATCH_SIZE), 2)
    print(f"{statuses.count('OK')} of {len(statuses)} batches succeeded in {time.monotonic() - start:.1f} s", flush=True)
    time.sleep(DELAY_SECONDS)
    table_index, is_passed = 0, True
    for _ in range(CALL_COUNT):
        start = time.monotonic()
        status = bridge.send_call("rename", f"{root}/table{table_index}", f"{root}/table{table_index + 1}")[0]
        duration = time.monotonic() - start
        print(f"rename of table{table_index}: {status} after {duration:.2f} s", flush=True)
        table_index += status in ("OK", "NOT_FOUND")
        is_passed &= status == "OK" and duration < MAX_SECONDS
    bridge.process.stdin.close()
    return is_passed


run_scenario(check_cluster, **{**SMALL_CLUSTER, "max_lag": os.environ.get("MAX_LAG", "20s")})
