#!/usr/bin/env python3
"""A producer writes NEW/attempt, a client creates NEW, and the producer deletes its own object 0.8 L later. The listing must end without it.

CONTROL=1 omits the client's call, so that NEW stays merged.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, run_scenario


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    cluster.store.put_object(f"{root}/existing")
    time.sleep(LAG_SECONDS + 2)
    bridge.require_call("mkdir", f"/{root}/warm-up")
    bridge.require_call("configure", "lag-mode=worst-case")
    cluster.store.put_object(f"{root}/new/attempt")
    if not IS_CONTROL:
        bridge.require_call("mkdir", f"/{root}/new")
    time.sleep(0.8 * LAG_SECONDS)
    cluster.store.require_success("DELETE", f"{root}/new/attempt")
    time.sleep(9 * LAG_SECONDS)
    is_listed = f"{root}/new/attempt" in cluster.gateway.list_keys(f"{root}/")
    print(f"listed 9 L after its delete: {is_listed}")
    if is_listed:
        print("read:", bridge.send_call("read", f"/{root}/new/attempt"))
    bridge.process.stdin.close()
    return not is_listed


run_scenario(check_cluster, **SMALL_CLUSTER)
