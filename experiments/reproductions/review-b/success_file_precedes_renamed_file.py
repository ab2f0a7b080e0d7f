#!/usr/bin/env python3
"""_SUCCESS reaches the bucket before an earlier file that is renamed within its directory 6 s later (P31).
CONTROL=1 omits the rename."""
import time
from library.scenario import IS_CONTROL, SetupError, run_scenario, wait_until


def check_copy_order(cluster):
    cluster.gateway.put_object("warm-up/file")
    cluster.gateway.put_object("report/part-0")
    cluster.gateway.put_object("report/_SUCCESS", b"")
    time.sleep(6)
    if not IS_CONTROL:
        cluster.gateway.require_success("PUT", "report/report.csv", query={"renameObject": ""},
                                        headers={"x-amz-rename-source": f"/{cluster.gateway.bucket}/report/part-0"})
    if not wait_until(lambda: "report/_SUCCESS" in cluster.store.list_keys("report/"), 120, 0.2):
        raise SetupError("_SUCCESS did not reach the bucket in 120 s")
    keys = cluster.store.list_keys("report/")
    print("expected _SUCCESS and one data file in the bucket, got", keys)
    return len(keys) == 2


# Without listing lag, the store's listing shows the order of the copies.
run_scenario(check_copy_order, "10s", ["simulator.list-lag=0s"])
