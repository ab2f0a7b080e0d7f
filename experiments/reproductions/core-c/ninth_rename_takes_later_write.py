#!/usr/bin/env python3
"""A client renames an imported directory, the producer overwrites a file's old key, and the directory is renamed 9 more times before its copy.

The file must keep its bytes, and the later write must stay at its key. CONTROL=1 makes only 3 more renames.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, run_scenario, wait_until

RENAME_COUNT = 3 if IS_CONTROL else 9


def check_cluster(cluster):
    bridge, root = Bridge(cluster, timeout_seconds=60), "/" + create_root_name()
    is_idle, key = lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"], f"{root[1:]}/in/file"
    cluster.store.put_object(key, b"first")
    wait_until(lambda: bridge.send_call("import", root)[0] == "OK", 2 * LAG_SECONDS)
    time.sleep(LAG_SECONDS)
    wait_until(is_idle, 2 * LAG_SECONDS + 60)
    bridge.require_call("rename", f"{root}/in", f"{root}/stage-0")
    cluster.store.put_object(key, b"second")
    for index in range(RENAME_COUNT):
        time.sleep(1.5)
        bridge.require_call("rename", f"{root}/stage-{index}", f"{root}/stage-{index + 1}")
    wait_until(is_idle, 8 * LAG_SECONDS + 30)
    reply, keys = bridge.send_call("read_any_node", f"{root}/stage-{RENAME_COUNT}/file"), bridge.require_call("list_truth", root[1:] + "/")[::2]
    print("Read:", reply, "bucket:", keys)
    return reply == ["OK", "first"] and key in keys


run_scenario(check_cluster, **SMALL_CLUSTER)
