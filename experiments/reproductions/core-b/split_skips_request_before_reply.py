#!/usr/bin/env python3
"""Clients rename or delete a producer's files while their directory splits, and the producer then writes each key again.

Each renamed file must keep its bytes, and each new object must stay in the bucket. CONTROL=1 keeps the directories below the split threshold.
"""
import collections, threading, time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, SetupError, create_root_name, map_concurrently, run_scenario

DIRECTORY_COUNT, FILE_COUNT = (8, 24) if IS_CONTROL else (4, 48)


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    keys = [f"{root}/{operation}-{directory}/in/{index}" for directory in range(DIRECTORY_COUNT) for operation in ("rename", "delete") for index in range(FILE_COUNT)]
    map_concurrently(lambda key: cluster.store.put_object(key, b"first"), keys)
    time.sleep(2 * LAG_SECONDS)
    for directory in range(DIRECTORY_COUNT):
        bridge.require_call("mkdir", f"/{root}/rename-{directory}/out")

    def remove_and_reuse(key):
        """Returns whether the call succeeded within 7 s, which includes its return delay of 3 s."""
        start_time = time.monotonic()
        call = ("rename", "/" + key, "/" + key.replace("/in/", "/out/")) if "/rename-" in key else ("delete", "/" + key, "FILE")
        status, duration_seconds = bridge.send_call(*call)[0], time.monotonic() - start_time
        outcome_counts[status, round(duration_seconds)] += 1
        if status != "OK" or duration_seconds > 7:
            return False
        threading.Timer(0.7 * LAG_SECONDS if call[0] == "delete" else 0, cluster.store.put_object, (key, b"second")).start()
        return True

    outcome_counts = collections.Counter()
    keys = [key for key, is_reused in zip(keys, map_concurrently(remove_and_reuse, keys, 24)) if is_reused]
    print("Calls by status and seconds:", sorted(outcome_counts.items()))
    if len(keys) < DIRECTORY_COUNT * FILE_COUNT:
        raise SetupError("most calls failed or took over 7 s")
    time.sleep(4 * LAG_SECONDS)
    renamed_keys = [key for key in keys if "/rename-" in key]
    replies = map_concurrently(lambda key: bridge.send_call("read", "/" + key.replace("/in/", "/out/")), renamed_keys, 100)
    unreadable_keys = [key for key, reply in zip(renamed_keys, replies) if reply != ["OK", "first"]]
    lost_keys = sorted(set(keys) - set(renamed_keys) - set(bridge.require_call("list_truth", root + "/")[::2]))
    print(f"{len(unreadable_keys)} of {len(renamed_keys)} renamed files are unreadable: {unreadable_keys}")
    print(f"{len(lost_keys)} of {len(keys) - len(renamed_keys)} writes that followed a delete left the bucket: {lost_keys}")
    bridge.process.stdin.close()
    return not unreadable_keys and not lost_keys


SMALL_CLUSTER["settings"] += ["simulator.lag-mode=worst-case", "index.split-threshold=32"]
run_scenario(check_cluster, **SMALL_CLUSTER)
