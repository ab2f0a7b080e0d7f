#!/usr/bin/env python3
"""`fsck` finds a missing object, forgets it because a client added files to the directory, and exits with 0.

Trigger: 40 creates during fsck's recheck delay (2 minutes at the defaults). CONTROL=1 makes them before fsck starts.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *


def run_test():
    with Cluster(settings={"store.longest-request": "10s"}) as cluster, ThreadPoolExecutor(8) as pool:
        list(pool.map(cluster.store.put_object, [f"table/part-{number:05}-a" for number in range(1100)]))
        time.sleep(2)
        cluster.run_command("import", "/table")
        cluster.store.delete_object("table/part-01000-a")
        time.sleep(2)
        new_keys = [f"table/part-{number:05}-b" for number in range(40)]
        if CONTROL:
            list(pool.map(cluster.gateway.put_object, new_keys))
        fsck = cluster.start_command("fsck", "/table")
        progress = fsck.stderr.readline()
        if "again in" not in progress:
            raise SetupError(f"fsck started no second check: {progress}")
        if not CONTROL:
            list(pool.map(cluster.gateway.put_object, new_keys))
        output = fsck.communicate()[0]
        log_message(progress + output)
        return check_result("exit status, and whether the missing object is named", (1, True), (fsck.returncode, "missing-object /table/part-01000-a" in output))


run_scenario(run_test)
