#!/usr/bin/env python3
"""A producer overwrites a file that has an entry. Over a lag bound later a client renames it, and the producer writes the old key again.

The renamed file must have the bytes from before the rename. CONTROL=1 omits the first overwrite.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

EXPECTED_TEXT = "first" if IS_CONTROL else "second"


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(unit):
        root = "/" + create_root_name()
        is_idle, key = lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"], f"{root[1:]}/in/file"
        cluster.store.put_object(key, b"first")
        wait_until(lambda: bridge.send_call("import", root)[0] == "OK", 2 * LAG_SECONDS)
        time.sleep(LAG_SECONDS)
        wait_until(is_idle, 2 * LAG_SECONDS + 60)
        if not IS_CONTROL:
            cluster.store.put_object(key, b"second")
        time.sleep(LAG_SECONDS + 10)
        source, suffix = (f"{root}/in/file", "") if unit == "file" else (f"{root}/in", "/file")
        bridge.require_call("rename", source, f"{root}/out")
        cluster.store.put_object(key, b"third")
        wait_until(is_idle, 3 * LAG_SECONDS + 30)
        reply = bridge.send_call("read_any_node", f"{root}/out{suffix}")
        print(unit, "read:", reply, "listing:", bridge.require_call("list", root, 1000)[::2], "bucket:", bridge.require_call("list_truth", root[1:] + "/")[::2],
              "backlog:", bridge.send_call("get_backlog", root)[1:], flush=True)
        return reply == ["OK", EXPECTED_TEXT]

    return all(map_concurrently(check_case, ["file", "directory"]))


run_scenario(check_cluster, **SMALL_CLUSTER)
