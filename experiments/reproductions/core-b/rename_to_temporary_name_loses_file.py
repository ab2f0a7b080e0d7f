#!/usr/bin/env python3
"""A producer's file is renamed once, to a temporary name, and its key is reused 8.7 L later. CONTROL=1 uses an ordinary name."""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, SetupError, create_root_name, map_concurrently, run_scenario


def check_cluster(cluster):
    bridge, root, names = Bridge(cluster), create_root_name(), [f"part-{index}" for index in range(4)]
    destination = f"/{root}/" + ("processing" if IS_CONTROL else "_temporary")
    for name in names:
        cluster.store.put_object(f"{root}/incoming/{name}", b"first")
    time.sleep(2 * LAG_SECONDS + 5)
    bridge.require_call("mkdir", destination)

    def rename_and_reuse(name):
        start_time = time.monotonic()
        if bridge.send_call("rename", f"/{root}/incoming/{name}", f"{destination}/{name}") != ["OK"] or time.monotonic() - start_time > 6:
            raise SetupError("the rename failed or took over 6 s")
        time.sleep(start_time + 8.7 * LAG_SECONDS - time.monotonic())
        cluster.store.put_object(f"{root}/incoming/{name}", b"second")
        time.sleep(4 * LAG_SECONDS)
        return bridge.send_call("read", f"{destination}/{name}")

    replies = map_concurrently(rename_and_reuse, names)
    print(*replies, sep="\n")
    print("Bucket:", cluster.store.list_keys(root + "/"))
    print(*(f"{when % 1000:.0f} {operation} {key}" for when, operation, key in cluster.read_request_log() if root in key and names[0] in key and operation in ("PUT", "COPY", "DELETE")), sep="\n")
    bridge.process.stdin.close()
    return all(reply == ["OK", "first"] for reply in replies)


run_scenario(check_cluster, **SMALL_CLUSTER)
