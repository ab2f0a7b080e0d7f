#!/usr/bin/env python3
"""A producer's directory has a marker and a file. Between two pages of a gateway listing, a client renames, swaps or deletes it.

The pages are one snapshot, so they must equal the listing from before. CONTROL=1 changes another directory instead.
"""
import itertools, os, time
import xml.etree.ElementTree as ElementTree
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

CASES = list(itertools.product(os.environ.get("OPERATIONS", "rename,swap,delete").split(","), (0, 1, 2, 4, 6)))


def read_page(cluster, query):
    page = ElementTree.fromstring(cluster.gateway.require_success("GET", None, query=query).body)
    return [node.findtext("{*}Key") for node in page.findall("{*}Contents")], page.findtext("{*}NextContinuationToken")


def check_cluster(cluster):
    bridge = Bridge(cluster, timeout_seconds=60)

    def check_case(case):
        (operation, pause_lag_bounds), root = case, create_root_name()
        for key in ("table/a", "table/b", "table/day/", "table/day/file", "table/z", "other/day/file", "other/file"):
            cluster.store.put_object(f"{root}/{key}", b"" if key.endswith("/") else b"data")
        time.sleep(LAG_SECONDS + 3)
        expected, query = cluster.gateway.list_keys(f"{root}/table/"), {"prefix": f"{root}/table/", "list-type": 2}
        keys, token = read_page(cluster, {**query, "max-keys": 1})
        path = f"/{root}/{'other' if IS_CONTROL else 'table'}/day"
        call = {"rename": ("rename", path, f"/{root}/moved"), "delete": ("delete", path, "RECURSIVE"),
                "swap": ("batch", f"/{root}/other/file", f"/{root}/swap", path, f"/{root}/other/file", f"/{root}/swap", path)}[operation]
        bridge.require_call(*call)
        time.sleep(min(60, pause_lag_bounds * LAG_SECONDS))
        keys += read_page(cluster, {**query, "continuation-token": token})[0]
        print(case, f"expected {expected}, got {'the same' if keys == expected else keys}".replace(f"{root}/table/", ""), flush=True)
        return keys == expected

    results = map_concurrently(check_case, CASES, len(CASES))
    bridge.process.stdin.close()
    return all(results)


run_scenario(check_cluster, **SMALL_CLUSTER)
