#!/usr/bin/env python3
"""A client renames one merged directory and deletes another while the store answers in 0.4 s. The producer rewrites the old keys after each reply.

The renamed files must keep their bytes, and the rewritten objects must stay. CONTROL=1 uses a client with one endpoint, which does not hedge.
"""
import os, time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

NAMES = ["part-0"]


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    directories = [f"{operation}-{index}" for index in range(4) for operation in ("rename", "delete")]
    map_concurrently(lambda key: cluster.store.put_object(key, b"first"), [f"{root}/{directory}/{name}" for directory in directories for name in NAMES])
    time.sleep(LAG_SECONDS + 2)
    for directory in directories:  # Gives each directory an entry, so that the mutation itself needs no store request.
        bridge.require_call("mkdir", f"/{root}/{directory}/logs")
    bridge.require_call("mkdir", f"/{root}/done")
    bridge.require_call("configure", f"latency={os.environ.get('LATENCY', '400ms')}", "lag-mode=worst-case")
    for directory in directories:
        operation = directory.split("-")[0]
        # The DELETE's HEAD check must miss the rewrite, and the fallback copy must meet it.
        bridge.require_call("configure", f"overwrite-lag={LAG_SECONDS if operation == 'delete' else 0}s")
        bridge.require_call("lookup", f"/{root}/done")  # A short call resets the hedge delay to 1 s.
        start_time = time.monotonic()
        bridge.require_call(("unhedged_" if IS_CONTROL else "") + operation, f"/{root}/{directory}", f"/{root}/done/{directory}" if operation == "rename" else "RECURSIVE")
        print(f"{directory} returned after {time.monotonic() - start_time:.1f} s")
        map_concurrently(lambda name: cluster.store.put_object(f"{root}/{directory}/{name}", b"second"), NAMES)
        time.sleep(3)
    bridge.require_call("configure", "latency=0s", f"overwrite-lag={LAG_SECONDS}s")
    time.sleep(5 * LAG_SECONDS)
    stored_keys = bridge.require_call("list_truth", f"{root}/")[::2]
    lost_rewrites = [key for directory in directories for name in NAMES if (key := f"{root}/{directory}/{name}") not in stored_keys]
    renamed_paths = [f"/{root}/done/{directory}/{name}" for directory in directories[::2] for name in NAMES]
    lost_files = [path for path, reply in zip(renamed_paths, map_concurrently(lambda path: bridge.send_call("read", path), renamed_paths)) if reply != ["OK", "first"]]
    print(f"lost rewrites: {len(lost_rewrites)} {lost_rewrites[:2]}\nlost renamed files: {len(lost_files)} {lost_files[:2]}")
    bridge.process.stdin.close()
    return not lost_rewrites and not lost_files


run_scenario(check_cluster, **SMALL_CLUSTER)
