#!/usr/bin/env python3
"""A client renames a producer's file, the producer overwrites or deletes the old key, and the client renames the file back when the store shows that.

A read must use the fallback copy, and not wait for the reconciler. CONTROL=1 renames it to a third name instead.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(action):
        root = "/" + create_root_name()
        source, temporary_path = f"{root}/in/file", f"{root}/in/_temporary"
        destination = f"{root}/in/third" if IS_CONTROL else source
        cluster.store.put_object(source[1:], b"first")
        time.sleep(2 * LAG_SECONDS)
        bridge.require_call("rename", source, temporary_path)
        cluster.store.require_success(*(("DELETE", source[1:]) if action == "delete" else ("PUT", source[1:], b"second")))
        time.sleep(LAG_SECONDS + 1)
        bridge.require_call("rename", temporary_path, destination)
        start_time, statuses = time.monotonic(), []
        while "OK" not in statuses and len(statuses) < 10:
            statuses.append(bridge.send_call("read_any_node", destination)[0])
        elapsed_seconds = time.monotonic() - start_time
        print(f"{action}: the reads returned {statuses} in {elapsed_seconds:.1f} s", flush=True)
        return statuses == ["OK"] and elapsed_seconds < LAG_SECONDS

    return all(map_concurrently(check_case, ["delete", "overwrite"]))


run_scenario(check_cluster, **SMALL_CLUSTER)
