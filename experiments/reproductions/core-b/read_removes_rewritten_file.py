#!/usr/bin/env python3
"""A producer deletes and rewrites imported files, which a client then reads. Each must stay listed. CONTROL=1 omits the reads."""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario


def check_cluster(cluster):
    bridge, root, names = Bridge(cluster), create_root_name(), [f"part-{index:03}" for index in range(150)]
    map_concurrently(lambda name: cluster.store.put_object(f"{root}/{name}", b"old"), names)
    time.sleep(LAG_SECONDS + 3)
    cluster.require_command("import", f"/{root}")

    def rewrite_and_read(name):
        cluster.store.require_success("DELETE", f"{root}/{name}")
        cluster.store.put_object(f"{root}/{name}", b"new")
        if not IS_CONTROL:
            bridge.send_call("read", f"/{root}/{name}")

    map_concurrently(rewrite_and_read, names, 50)
    time.sleep(4 * LAG_SECONDS)
    missing_names = sorted(set(names) - set(bridge.require_call("list", f"/{root}", 1000)[::2]))
    print(f"The bucket lists {len(cluster.store.list_keys(root + '/'))} of {len(names)} files. ListGuard omits {len(missing_names)}: {missing_names}")
    bridge.process.stdin.close()
    return not missing_names


run_scenario(check_cluster, **SMALL_CLUSTER)
