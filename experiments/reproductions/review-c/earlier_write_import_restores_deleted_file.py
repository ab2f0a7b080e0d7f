#!/usr/bin/env python3
"""A producer writes NEW/s/f, and a client creates NEW before the store lists that key. After an acknowledged delete, NEW/s/f must stay unlisted.

Each case reuses a name around the delete. CONTROL=1 omits that reuse.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

EMPTY = "FILE_OR_EMPTY_DIRECTORY"
# Each step is (is_trigger, operation, path under NEW, arguments...).
CASES = {
    "directory-replaces-tombstone": [(False, "mkdir", "s"), (False, "put", "s/f", "client", 1, ""), (False, "delete", "s/f", "FILE"),
                                     (True, "mkdir", "s/f"), (True, "delete", "s/f", EMPTY), (False, "delete", "s", EMPTY)],
    "gateway-delete-under-file": [(True, "put", "s", "client", 1, ""), (False, "gateway_delete", "s/f"), (True, "delete", "s", "FILE")],
    "gateway-delete-of-directory-name": [(True, "mkdir", "s"), (True, "mkdir", "s/f"), (False, "gateway_delete", "s/f"),
                                         (True, "delete", "s/f", EMPTY), (True, "delete", "s", EMPTY)],
}


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    cluster.store.put_object(f"{root}/existing")
    time.sleep(LAG_SECONDS + 2)
    bridge.require_call("mkdir", f"/{root}/warm-up")
    bridge.require_call("configure", "lag-mode=worst-case")

    def run_case(name):
        cluster.store.put_object(f"{root}/{name}/s/f", b"producer")
        bridge.require_call("mkdir", f"/{root}/{name}")
        for is_trigger, operation, path, *arguments in CASES[name]:
            if is_trigger and IS_CONTROL:
                continue
            if operation == "gateway_delete":
                cluster.gateway.require_success("DELETE", f"{root}/{name}/{path}")
            else:
                bridge.require_call(operation, f"/{root}/{name}/{path}", *arguments)

    map_concurrently(run_case, CASES)
    time.sleep(5 * LAG_SECONDS)
    listed_keys = [key for key in cluster.gateway.list_keys(f"{root}/") if key.endswith("/s/f")]
    print(f"deleted keys in the listing: {listed_keys}")
    bridge.process.stdin.close()
    return not listed_keys


run_scenario(check_cluster, **SMALL_CLUSTER)
