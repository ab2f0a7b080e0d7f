#!/usr/bin/env python3
"""A second cluster first starts within the lag bound of the first, and is stopped as the runbook says. CONTROL=1 starts it after the bound."""
import time
from library.bridge import Bridge
from library.scenario import IS_CONTROL, SetupError, run_scenario, wait_until
from ownership_support import start_second_cluster

LAG_SECONDS = 40


def check_cluster(first):
    start_time = time.monotonic()
    first.require_command("put", "-", "/first/part-0", stdin="data")
    bridge = Bridge(first)
    bridge.send_call("configure", "list-lag=1s")
    bridge.process.stdin.close()
    time.sleep(LAG_SECONDS + 5 if IS_CONTROL else 0)
    try:
        with start_second_cluster(first, f"{LAG_SECONDS}s", ["cluster.partitions=1", "node.threads=2"]) as second:
            print(f"{time.monotonic() - start_time:.0f} s: a put on the second cluster exited with", second.run_command("put", "-", "/second/part-0", stdin="data").returncode)
            time.sleep(3)
    except SetupError as error:
        print(error)
        if "ListGuard cluster" not in str(error):
            raise
    time.sleep(max(0, start_time + LAG_SECONDS + 5 - time.monotonic()))
    is_serving = wait_until(lambda: first.run_command("ls", "/first").returncode == 0, 2 * LAG_SECONDS, 8)
    print("Ownership objects:", first.store.list_keys(".listguard/owners/"))
    print("Expected the first cluster to serve after the second has stopped; got", first.run_command("ls", "/first"))
    return is_serving


run_scenario(check_cluster, f"{LAG_SECONDS}s", ["simulator.lag-mode=worst-case"], ["--store-nodes", "1", "--gateways", "0"])
