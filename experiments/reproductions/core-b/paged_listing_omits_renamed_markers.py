#!/usr/bin/env python3
"""The second page of a gateway listing must keep the markers of a renamed directory. CONTROL=1 omits the rename."""
import time
import xml.etree.ElementTree as ElementTree
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, create_root_name, run_scenario


def check_cluster(cluster):
    root = create_root_name()
    for key in ["a", "old/", "old/b/", "old/b/file", "old/c/", "old/c/file"]:
        cluster.store.put_object(f"{root}/{key}", b"" if key.endswith("/") else b"data")
    time.sleep(LAG_SECONDS + 3)
    if not IS_CONTROL:
        cluster.require_command("mv", f"/{root}/old", f"/{root}/new")

    def list_page(query):
        page = ElementTree.fromstring(cluster.gateway.require_success("GET", None, query={"prefix": root + "/", "list-type": 2, **query}).body)
        return [node.findtext("{*}Key") for node in page.findall("{*}Contents")], page.findtext("{*}NextContinuationToken")

    first_keys, token = list_page({"max-keys": 1})
    keys_before = cluster.gateway.list_keys(root + "/")
    time.sleep(4 * LAG_SECONDS)
    paged_keys = first_keys + list_page({"continuation-token": token})[0]
    print(f"before: {keys_before}\npaged:  {paged_keys}\nafter:  {cluster.gateway.list_keys(root + '/')}")
    return paged_keys == keys_before


run_scenario(check_cluster, **SMALL_CLUSTER)
