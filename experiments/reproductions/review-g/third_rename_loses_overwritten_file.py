#!/usr/bin/env python3
"""A producer overwrites an imported file. Long afterwards a client renames it, the producer changes the old key, and a lag bound later the client renames it back and away again.

The file must have the bytes from before the first rename. CONTROL=1 omits the first overwrite. RENAME_COUNT=2 omits the last rename.
"""
import os, time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

CASES = [(source, action) for source in ("in/file", "in") for action in ("delete", "overwrite")]
RENAME_COUNT = int(os.environ.get("RENAME_COUNT", 3))


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(case):
        (source, action), root = case, "/" + create_root_name()
        is_idle, key = lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"], f"{root[1:]}/in/file"
        cluster.store.put_object(key, b"second" if IS_CONTROL else b"first")
        cluster.store.put_object(f"{root[1:]}/in/keep")
        time.sleep(LAG_SECONDS + 1)
        bridge.require_call("import", root)
        wait_until(is_idle, 3 * LAG_SECONDS + 60)
        if not IS_CONTROL:
            cluster.store.put_object(key, b"second")
        time.sleep(LAG_SECONDS + 2)
        paths = [f"{root}/{name}" for name in (source, "_temporary", source, "done")][:RENAME_COUNT + 1]
        bridge.require_call("rename", paths[0], paths[1])
        cluster.store.require_success(*(("DELETE", key) if action == "delete" else ("PUT", key, b"third")))
        time.sleep(LAG_SECONDS)
        for previous_path, path in zip(paths[1:], paths[2:]):
            time.sleep(2)
            bridge.require_call("rename", previous_path, path)
        time.sleep(3 * LAG_SECONDS)
        reply = bridge.send_call("read_any_node", paths[-1] + ("/file" if source == "in" else ""))
        print(case, "read:", [text[:110] for text in reply], "listing:", bridge.require_call("list", root, 1000)[::2], "backlog:", bridge.send_call("get_backlog", root)[1:3], flush=True)
        return reply == ["OK", "second"]

    return all(map_concurrently(check_case, CASES))


run_scenario(check_cluster, **SMALL_CLUSTER)
