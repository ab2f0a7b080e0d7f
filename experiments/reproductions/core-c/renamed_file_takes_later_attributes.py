#!/usr/bin/env python3
"""A client renames a producer's files, and the producer writes the same bytes with other metadata at each old key.

Each renamed file must keep its metadata. CONTROL=1 writes other bytes.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

FILE_COUNT = 24


def check_cluster(cluster):
    bridge, root = Bridge(cluster, timeout_seconds=60), create_root_name()
    map_concurrently(lambda index: cluster.store.put_object(f"{root}/in/{index}", b"same", {"x-amz-meta-job": "first"}), range(FILE_COUNT))
    time.sleep(2 * LAG_SECONDS)
    bridge.require_call("rename", f"/{root}/in", f"/{root}/out")
    read_labels = lambda client: [client.send_request("HEAD", f"{root}/out/{index}").headers.get("x-amz-meta-job") for index in range(FILE_COUNT)]

    def rewrite_key(index):
        cluster.store.put_object(f"{root}/in/{index}", b"other" if IS_CONTROL else b"same", {"x-amz-meta-job": "second"})

    map_concurrently(rewrite_key, range(FILE_COUNT), FILE_COUNT)
    time.sleep(LAG_SECONDS + 1)
    early_labels = read_labels(cluster.gateway)
    wait_until(lambda: bridge.send_call("get_backlog", f"/{root}")[:2] == ["OK", "0"], 12 * LAG_SECONDS + 90)
    final_labels = read_labels(cluster.store)
    print(f"Of {FILE_COUNT} renamed files, the gateway showed {early_labels.count('second')} with the later metadata, and the idle bucket has {final_labels.count('second')}")
    bridge.process.stdin.close()
    return "second" not in early_labels + final_labels


run_scenario(check_cluster, **SMALL_CLUSTER)
