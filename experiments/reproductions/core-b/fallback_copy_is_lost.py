#!/usr/bin/env python3
"""A producer's files are each renamed once, and their keys are reused after the reply. Each renamed file must keep its bytes.

FAULT=lag (default): the fallback copies are listed up to 6 L late. FAULT=errors: 10% of the store's requests get a 500 during the renames.
CONTROL=1 omits the fault.
"""
import os, time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

FAULT, NO_FAULT = {"errors": ("error-rate=0.1", "error-rate=0"),
                   "lag": (f"list-lag={6 * LAG_SECONDS}s", f"list-lag={LAG_SECONDS}s")}[os.environ.get("FAULT", "lag")]


def check_cluster(cluster):
    bridge, root, names = Bridge(cluster), create_root_name(), [f"part-{index}" for index in range(24)]
    map_concurrently(lambda name: cluster.store.put_object(f"{root}/incoming/{name}", b"first"), names)
    time.sleep(2 * LAG_SECONDS)
    bridge.require_call("mkdir", f"/{root}/done")

    def rename_file(name):
        """Returns whether the rename succeeded within 7 s, which includes its return delay of 3 s."""
        start_time = time.monotonic()
        return bridge.send_call("rename", f"/{root}/incoming/{name}", f"/{root}/done/{name}") == ["OK"] and time.monotonic() - start_time < 7

    # The first renames of a new cluster are slow.
    map_concurrently(rename_file, names[:8], 4)
    names = names[8:]
    bridge.require_call("configure", NO_FAULT if IS_CONTROL else FAULT)
    names = [name for name, is_renamed in zip(names, map_concurrently(rename_file, names, 8)) if is_renamed]
    bridge.require_call("configure", NO_FAULT)
    map_concurrently(lambda name: cluster.store.put_object(f"{root}/incoming/{name}", b"second"), names)
    if not names:
        raise RuntimeError("no rename succeeded within 7 s")
    time.sleep(5 * LAG_SECONDS)
    replies = map_concurrently(lambda name: bridge.send_call("read", f"/{root}/done/{name}"), names, 8)
    failures = [(name, reply) for name, reply in zip(names, replies) if reply != ["OK", "first"]]
    print(f"{len(failures)} of {len(names)} renamed files are unreadable: {failures[:2]}")
    bridge.process.stdin.close()
    return not failures


run_scenario(check_cluster, **SMALL_CLUSTER)
