#!/usr/bin/env python3
"""`fsck /` drops a finding and exits 0 if a client renames the file's directory before the second check.

The delay between the checks is 2 minutes at the defaults. CONTROL=1 omits the rename.
"""
from library.operations import *


def run_test():
    with Cluster(settings={"store.longest-request": "8s"}) as cluster:
        cluster.store.put_object("warehouse/new/part-0")
        cluster.store.put_object("warehouse/new/part-1")
        cluster.run_command("import", "/warehouse")
        cluster.store.delete_object("warehouse/new/part-0")
        time.sleep(2)
        fsck = cluster.start_command("fsck", "/")
        log_message(next(line for line in fsck.stderr if "again" in line).strip())
        name = "new" if CONTROL else "day=1"
        if not CONTROL:
            cluster.gateway.rename_object("warehouse/new/", f"warehouse/{name}/")
        log_message(f"fsck: {fsck.communicate()}")
        log_message(f"listed: {cluster.gateway.list_keys()}; in the bucket: {cluster.store.list_keys('warehouse')}")
        return check_result("exit status of fsck", 1, fsck.returncode)


run_scenario(run_test)
