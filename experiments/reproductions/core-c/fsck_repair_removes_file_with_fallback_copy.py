#!/usr/bin/env python3
"""A client renames a producer's files under _temporary, the producer reuses their old keys, and an operator runs fsck --repair.

Each file is readable from its fallback copy, and must stay so. CONTROL=1 runs fsck without --repair.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, SetupError, create_root_name, map_concurrently, run_scenario, wait_until

NAMES = ["overwritten", "deleted"]


def check_cluster(cluster):
    bridge, root = Bridge(cluster, timeout_seconds=60), create_root_name()
    for name in [*NAMES, "keep"]:
        cluster.store.put_object(f"{root}/in/{name}", b"first")
    time.sleep(2 * LAG_SECONDS)
    bridge.require_call("mkdir", f"/{root}/_temporary")
    map_concurrently(lambda name: bridge.require_call("rename", f"/{root}/in/{name}", f"/{root}/_temporary/{name}"), NAMES)
    cluster.store.put_object(f"{root}/in/overwritten", b"second")
    cluster.store.require_success("DELETE", f"{root}/in/deleted")
    time.sleep(LAG_SECONDS)
    read_files = lambda: [bridge.send_call("read_any_node", f"/{root}/_temporary/{name}")[:2] for name in NAMES]
    if (replies := read_files()) != [["OK", "first"]] * 2:
        raise SetupError(f"the reads before fsck returned {replies}")
    result = cluster.run_command("fsck", *([] if IS_CONTROL else ["--repair"]), f"/{root}")
    print(f"fsck exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    wait_until(lambda: bridge.send_call("get_backlog", f"/{root}")[:2] == ["OK", "0"], 20 * LAG_SECONDS + 60)
    print("Reads:", replies := read_files(), "\nBucket:", bridge.require_call("list_truth", root + "/"))
    bridge.process.stdin.close()
    return replies == [["OK", "first"]] * 2


run_scenario(check_cluster, **SMALL_CLUSTER)
