#!/usr/bin/env python3
"""`status` prints "Available" and exits with 0, and /ready answers 200, while the cluster refuses every call.

Trigger: the store is down for longer than reconciler.ownership-grace. CONTROL=1 leaves it running.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        cluster.gateway.put_object("table/part-0")
        cluster.await_convergence("/table")
        if not CONTROL:
            cluster.stop_processes(["store-0"])
            time.sleep(20)
        listing = cluster.run_command("ls", "/table", check=False)
        status = cluster.run_command("status", check=False)
        log_message(status.output)
        return check_result("exit status of `status`, which should equal that of `ls`", listing.returncode, status.returncode)


run_scenario(run_test)
