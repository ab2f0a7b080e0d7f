#!/usr/bin/env python3
"""A client deletes or renames a producer's directory. The producer writes its files again, and a client then creates the directory.

The new files must be listed. CONTROL=1 gives them new names.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until


def check_cluster(cluster):
    bridge, root, operations = Bridge(cluster), create_root_name(), ["delete", "rename"]
    for operation in operations:
        cluster.store.put_object(f"{root}/{operation}/part-0", b"first")
    time.sleep(LAG_SECONDS + 2)

    def run_case(operation):
        directory = f"/{root}/{operation}"
        bridge.require_call(f"unhedged_{operation}", directory, "RECURSIVE" if operation == "delete" else f"/{root}/archive")
        time.sleep(3)
        key = f"{root}/{operation}/part-{1 if IS_CONTROL else 0}"
        cluster.store.put_object(key, b"second")
        bridge.require_call("mkdir", directory)
        return key

    keys = set(map_concurrently(run_case, operations))
    is_listed = wait_until(lambda: keys <= set(cluster.gateway.list_keys(f"{root}/")), 12 * LAG_SECONDS, 5)
    print("unlisted keys:", sorted(keys - set(cluster.gateway.list_keys(f"{root}/"))))
    print("bucket:", bridge.require_call("list_truth", f"{root}/")[::2], "backlog:", bridge.require_call("get_backlog", f"/{root}")[:2])
    bridge.process.stdin.close()
    return is_listed


run_scenario(check_cluster, **SMALL_CLUSTER)
