#!/usr/bin/env python3
"""A producer writes new/s/f, and a client creates new before the store lists it and renames it to out. out/s/f must be listed.

Each case also deletes s/f or s in another directory that has had one of those two paths. CONTROL=1 uses another name there.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

NAME = "other" if IS_CONTROL else "s"
CASES = {
    "before-the-rename": [("mkdir", "out"), ("mkdir", f"out/{NAME}"), ("delete", f"out/{NAME}", "RECURSIVE"), ("delete", "out", "RECURSIVE"), ("rename", "new", "out")],
    "after-the-rename": [("rename", "new", "out"), ("mkdir", "new"), ("mkdir", f"new/{NAME}"), ("delete", f"new/{NAME}", "RECURSIVE")],
}


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    for name in CASES:
        cluster.store.put_object(f"{root}/{name}/existing")
    time.sleep(LAG_SECONDS + 2)
    bridge.require_call("mkdir", f"/{root}/warm-up")
    bridge.require_call("configure", "lag-mode=worst-case")

    def run_case(name):
        cluster.store.put_object(f"{root}/{name}/new/s/f", b"producer")
        for operation, *arguments in [("mkdir", "new"), *CASES[name]]:
            bridge.require_call(operation, *(value if value.isupper() else f"/{root}/{name}/{value}" for value in arguments))

    map_concurrently(run_case, CASES)
    time.sleep(6 * LAG_SECONDS)
    keys = cluster.gateway.list_keys(f"{root}/")
    missing_cases = [name for name in CASES if f"{root}/{name}/out/s/f" not in keys]
    print(f"cases without out/s/f: {missing_cases}; listing: {keys}")
    bridge.process.stdin.close()
    return not missing_cases


run_scenario(check_cluster, **SMALL_CLUSTER)
