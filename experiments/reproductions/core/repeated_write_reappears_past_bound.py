#!/usr/bin/env python3
"""A directory whose marker the reconciler wrote twice is listed again after its delete. CONTROL=1 keeps the lag within the bound."""
import collections, time
from concurrent.futures import ThreadPoolExecutor
from library.bridge import Bridge
from library.scenario import IS_CONTROL, SetupError, run_scenario

DIRECTORY_COUNT = 100


def check_cluster(cluster):
    bridge = Bridge(cluster)

    def require_call(*call):
        status, *fields = bridge.send_call(*call)
        if status != "OK":
            raise SetupError(f"{call} returned {status} {fields}")
        return fields

    cluster.store.put_object("table/keep")
    time.sleep(2)
    if not IS_CONTROL:
        require_call("configure", "list-lag=25s", "overwrite-lag=25s")
    paths = [f"/table/directory-{index}" for index in range(DIRECTORY_COUNT)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda path: require_call("mkdir", path), paths))
        time.sleep(32)
        list(executor.map(lambda path: require_call("delete", path, "EMPTY_DIRECTORY"), paths))
    require_call("configure", "list-lag=1s", "overwrite-lag=1s")
    time.sleep(30)
    listed_names = set(require_call("list", "/table", 1000)[::2]) - {"keep"}
    records = cluster.read_request_log()
    print(f"Expected no deleted directory in the listing; got {len(listed_names)} of {DIRECTORY_COUNT}")
    print("Their store requests:", collections.Counter(" ".join(
        operation for _, operation, key in records if key == "table/" + name and operation in ("PUT", "DELETE")) for name in listed_names))
    bridge.process.stdin.close()
    return not listed_names


run_scenario(check_cluster, "1s", ["store.longest-request=2s", "simulator.log-requests=true"], ["--store-nodes", "1", "--gateways", "0"])
