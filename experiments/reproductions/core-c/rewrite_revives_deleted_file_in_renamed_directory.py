#!/usr/bin/env python3
"""A producer deletes its failed attempt's files, a client commits the directory by a rename, and the next job writes the same keys.

Once idle, the committed directory must have only the file that was not deleted. CONTROL=1 lets the next job write other keys.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

NAMES = [f"attempt-0-part-{index}" for index in range(20)]


def check_cluster(cluster):
    bridge, root = Bridge(cluster, timeout_seconds=60), create_root_name()
    map_concurrently(lambda name: cluster.store.put_object(f"{root}/staging/{name}", b"half-written"), NAMES)
    cluster.store.put_object(f"{root}/staging/attempt-1-part-0", b"complete")
    time.sleep(2 * LAG_SECONDS)
    map_concurrently(lambda name: cluster.store.require_success("DELETE", f"{root}/staging/{name}"), NAMES)
    bridge.require_call("rename", f"/{root}/staging", f"/{root}/day=1")
    map_concurrently(lambda name: cluster.store.put_object(f"{root}/staging/{name}{'-other' if IS_CONTROL else ''}", b"next job"), NAMES)
    wait_until(lambda: bridge.send_call("get_backlog", f"/{root}")[:2] == ["OK", "0"], 12 * LAG_SECONDS + 90)
    revived_names = sorted(set(bridge.require_call("list", f"/{root}/day=1", 1000)[::2]) & set(NAMES))
    print(f"{len(revived_names)} of {len(NAMES)} deleted files are listed under day=1; backlog {bridge.send_call('get_backlog', '/' + root)[1:3]}")
    print("Bucket:", bridge.require_call("list_truth", f"{root}/day=1/")[::2][:3], [bridge.send_call("read_any_node", f"/{root}/day=1/{name}") for name in revived_names[:2]])
    bridge.process.stdin.close()
    return not revived_names


SMALL_CLUSTER["settings"].append("simulator.lag-mode=worst-case")
run_scenario(check_cluster, **SMALL_CLUSTER)
