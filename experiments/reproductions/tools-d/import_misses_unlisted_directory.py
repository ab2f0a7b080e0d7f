#!/usr/bin/env python3
"""`import PATH` fails with "No such file or directory" for files that the store acknowledged before the command.

Trigger: the store lists nothing under PATH yet, as in examples/adoption/adopt.sh at the default lag.
CONTROL=1 waits for one lag bound before the command.
"""
from library.operations import *


def run_test():
    with Cluster(max_lag="15s", settings={"simulator.lag-mode": "worst-case"}) as cluster:
        keys = [f"legacy/day={day}/part-0" for day in (1, 2, 3)]
        for key in keys:
            cluster.store.put_object(key)
        if CONTROL:
            time.sleep(16)
        command = cluster.run_command("import", "/legacy", check=False)
        return check_result("exit status and keys", (0, keys), (command.returncode, cluster.gateway.list_keys("legacy/")))


run_scenario(run_test)
