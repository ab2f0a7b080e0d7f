#!/usr/bin/env python3
"""A loop sends its last key as start-after until a page is empty. A rename after its last nonempty page makes it list one file
under both names, without a pause or an error (P6, P74). CONTROL=1 renames after a truncated page, which is detected."""
from library.gateway import *


def check_paging(cluster, prefix):
    client, keys = cluster.create_client(), []
    for name in ("_temporary/part-3", "part-1", "part-2"):
        client.put_object(prefix + name)
    for page_number in range(1, 10):
        query = {"list-type": 2, "prefix": prefix, "max-keys": 2, **({"start-after": keys[-1]} if keys else {})}
        response = client.send_request("GET", None, query=query)
        page = [node.text for node in ElementTree.fromstring(response.body).findall("{*}Contents/{*}Key")]
        if not page:
            break
        keys += page
        if page_number == (1 if IS_CONTROL else 2):
            assert client.rename_object(prefix + "_temporary/part-3", prefix + "part-3").status == 200
    yield check_result("part-3 is listed once, or the loop is refused", "3 keys or 400", (keys, response.summary), len(keys) == 3 or response.status == 400)


run_case(check_paging)
