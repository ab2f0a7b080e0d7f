#!/usr/bin/env python3
"""A client renames a file away and back, does the same with an ancestor, and the producer changes the file's key while the ancestor is away.

The first rename back queues a check of the file, which runs less than a lag bound after the producer's change.
The file must keep its bytes. CONTROL=1 omits the first two renames.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

# A direct delete under a renamed merged directory is the known issue K3.
CASES = [("merged", "overwrite"), ("imported", "overwrite"), ("imported", "delete")]


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(case):
        (state, action), root = case, "/" + create_root_name()
        is_idle, key = lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"], f"{root[1:]}/top/in/file"
        cluster.store.put_object(key, b"first")
        cluster.store.put_object(f"{root[1:]}/top/in/keep")
        time.sleep(LAG_SECONDS + 1)
        if state == "imported":
            bridge.require_call("import", root)
            wait_until(is_idle, 3 * LAG_SECONDS + 60)
        if not IS_CONTROL:
            bridge.require_call("rename", f"{root}/top/in/file", f"{root}/top/in/file-away")
            bridge.require_call("rename", f"{root}/top/in/file-away", f"{root}/top/in/file")
        time.sleep(LAG_SECONDS / 2)
        start_time = time.monotonic()
        bridge.require_call("rename", f"{root}/top", f"{root}/claimed")
        cluster.store.require_success(*(("DELETE", key) if action == "delete" else ("PUT", key, b"second")))
        absence_seconds = time.monotonic() - start_time
        bridge.require_call("rename", f"{root}/claimed", f"{root}/top")
        time.sleep(2 * LAG_SECONDS)
        wait_until(is_idle, 3 * LAG_SECONDS)
        reply = bridge.send_call("read_any_node", "/" + key)
        print(case, root, f"away for {absence_seconds:.1f} s, read:", reply, "listing:", bridge.require_call("list", root, 1000)[::2], "backlog:", bridge.send_call("get_backlog", root)[1:3], flush=True)
        return reply == ["OK", "first"]

    return all(map_concurrently(check_case, CASES))


run_scenario(check_cluster, **SMALL_CLUSTER)
