#!/usr/bin/env python3
"""A client renames a producer's file or directory, the producer overwrites or deletes the old key, and the client renames it back.

The file is readable before the second rename, and must keep its bytes after it. CONTROL=1 renames it to a third name instead.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, SetupError, create_root_name, map_concurrently, run_scenario, wait_until

# A direct delete under a renamed merged directory is the known issue K3.
CASES = [(state, unit, action) for state in ("merged", "imported") for unit in ("file", "directory") for action in ("delete", "overwrite")
         if (state, unit, action) != ("merged", "directory", "delete")]


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(case):
        (state, unit, action), root = case, "/" + create_root_name()
        is_idle = lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"]
        for name in ("in/file", "in/keep", "queue/keep"):
            cluster.store.put_object(f"{root[1:]}/{name}", b"first")
        if state == "imported":
            wait_until(lambda: bridge.send_call("import", root)[0] == "OK", 2 * LAG_SECONDS)
        time.sleep(2 * LAG_SECONDS)
        wait_until(is_idle, 60)
        source, suffix = (f"{root}/in/file", "") if unit == "file" else (f"{root}/in", "/file")
        destination = f"{root}/third" if IS_CONTROL else source
        bridge.require_call("rename", source, f"{root}/queue/claimed")
        cluster.store.require_success(*(("DELETE", f"{root[1:]}/in/file") if action == "delete" else ("PUT", f"{root[1:]}/in/file", b"second")))
        if (reply := bridge.send_call("read_any_node", f"{root}/queue/claimed{suffix}")) != ["OK", "first"]:
            raise SetupError(f"{case}: the read before the second rename returned {reply}")
        bridge.require_call("rename", f"{root}/queue/claimed", destination)
        wait_until(is_idle, 12 * LAG_SECONDS + 60)
        reply = bridge.send_call("read_any_node", destination + suffix)
        print(case, "read:", reply, "listing:", bridge.require_call("list", root, 1000)[::2], "backlog:", bridge.send_call("get_backlog", root)[1:3], flush=True)
        return reply == ["OK", "first"]

    results = map_concurrently(check_case, CASES)
    bridge.process.stdin.close()
    return all(results)


run_scenario(check_cluster, **SMALL_CLUSTER)
