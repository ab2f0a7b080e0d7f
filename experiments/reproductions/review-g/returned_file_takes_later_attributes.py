#!/usr/bin/env python3
"""A client renames a producer's file, the producer writes the same bytes with other metadata at the old key, and the client renames the file back.

The file must keep its metadata. CONTROL=1 renames it to a third name instead.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, run_scenario, wait_until


def check_cluster(cluster):
    bridge, root = Bridge(cluster, timeout_seconds=60), create_root_name()
    key = f"{root}/in/file"
    final_key = f"{root}/in/third" if IS_CONTROL else key
    cluster.store.put_object(key, b"data", {"x-amz-meta-job": "first"})
    time.sleep(2 * LAG_SECONDS)
    bridge.require_call("rename", "/" + key, f"/{root}/in/claimed")
    cluster.store.put_object(key, b"data", {"x-amz-meta-job": "second"})
    bridge.require_call("rename", f"/{root}/in/claimed", "/" + final_key)
    time.sleep(3 * LAG_SECONDS)
    wait_until(lambda: bridge.send_call("get_backlog", "/" + root)[:2] == ["OK", "0"], 10 * LAG_SECONDS)
    job = cluster.gateway.require_success("HEAD", final_key).headers.get("x-amz-meta-job")
    print("Metadata:", job, "backlog:", bridge.send_call("get_backlog", "/" + root)[1:3])
    return job == "first"


run_scenario(check_cluster, **SMALL_CLUSTER)
