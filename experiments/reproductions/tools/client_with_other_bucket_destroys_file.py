#!/usr/bin/env python3
"""A client whose store settings name another bucket gets its overwrite acknowledged. The file is unreadable, and its old bytes are deleted.

Trigger: `put -f` with the index variables of one cluster and the store variables of another. CONTROL=1 uses the right store.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster, Cluster(port_offset=20, node_count=1) as other:
        cluster.gateway.put_object("table/part-0", b"old")
        cluster.await_convergence("/table")
        local_file = cluster.work_directory / "part-0"
        local_file.write_bytes(b"new")
        environment = cluster.environment
        if not CONTROL:
            cluster.environment = {**environment, **{name: other.environment[name] for name in ["LISTGUARD_STORE_ENDPOINT", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]}}
        put = cluster.run_command("put", "-f", local_file, "/table/part-0", check=False)
        cluster.environment = environment
        cluster.await_convergence("/table", check=False, timeout="40s")
        response = cluster.store.send_request("GET", "table/part-0")
        log_message(f"listed: {cluster.gateway.list_keys()}; bucket: {cluster.store.list_keys()}")
        return check_result("the object in the guarded bucket", (200, b"new" if put.returncode == 0 else b"old"), (response.status, response.body[:80]))


run_scenario(run_test)
