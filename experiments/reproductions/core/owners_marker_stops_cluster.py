#!/usr/bin/env python3
"""The ownership object is deleted as S3A does it: DELETE, then a marker for the emptied directory. CONTROL=1 omits the marker."""
import time
from library.scenario import IS_CONTROL, SetupError, run_scenario, wait_until

PREFIX = ".listguard/owners/"


def check_cluster(cluster):
    cluster.require_command("put", "-", "/table/part-0", stdin="data")
    time.sleep(5)
    keys = cluster.store.list_keys(PREFIX)
    if len(keys) != 1:
        raise SetupError(f"expected one ownership object, got {keys}")
    cluster.store.require_success("DELETE", keys[0])
    if not IS_CONTROL:
        cluster.store.put_object(PREFIX, b"")
    time.sleep(20)
    cluster.store.require_success("DELETE", PREFIX)
    is_rewritten = wait_until(lambda: keys[0] in cluster.store.list_keys(PREFIX), 20)
    result = cluster.run_command("ls", "/table")
    print(f"Expected a rewritten ownership object and a listing; got rewritten={is_rewritten}, exit status {result.returncode}: {result.stdout}{result.stderr}")
    return is_rewritten and result.returncode == 0


run_scenario(check_cluster, "1s", [], ["--store-nodes", "1", "--gateways", "0"])
