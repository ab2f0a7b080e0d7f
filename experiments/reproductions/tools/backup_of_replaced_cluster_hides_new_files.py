#!/usr/bin/env python3
"""A cluster that a restore has replaced still writes backups, with its stale index and the current date.

Trigger: the old cluster's `backup bucket:` timer fires once more. A later restore takes "the latest backup", as the runbook says.
CONTROL=1 omits that backup. Each cluster has one node, so that the script needs three index processes.
"""
from library.operations import *


def create_successor(first, port_offset):
    """Returns a new cluster on the bucket of `first`."""
    names = {"store.endpoint": "LISTGUARD_STORE_ENDPOINT", "store.bucket": "LISTGUARD_BUCKET", "store.access-key": "AWS_ACCESS_KEY_ID", "store.secret-key": "AWS_SECRET_ACCESS_KEY"}
    cluster = Cluster(settings={key: first.environment[name] for key, name in names.items()}, port_offset=port_offset, node_count=1)
    cluster.creation_options[cluster.creation_options.index("--store-nodes") + 1] = 0
    return cluster


def run_test():
    with Cluster(node_count=1) as first, create_successor(first, 10) as second:
        first.gateway.put_object("table/old")
        first.gateway.put_object("table/overwritten", b"version 1")
        first.await_convergence("/table")
        second.restore_backup(first.run_command("backup", "bucket:").output.strip())
        second.gateway.put_object("table/day=2/part-0")
        second.gateway.put_object("table/new")
        second.run_command("protect", "/table")
        second.await_convergence("/table")
        expected = second.gateway.list_keys("table/")
        second.run_command("backup", "bucket:")
        if first.run_command("ls", "/", check=False).returncode == 0:
            raise SetupError("the replaced cluster still serves")
        log_message("status of the replaced cluster: " + first.run_command("status", check=False).output.splitlines()[0])
        if not CONTROL:
            first.run_command("backup", "bucket:", check=False)
        second.stop_processes(second.index_names + ["gateway-0"])
        with create_successor(first, 20) as third:
            latest = first.store.list_keys(".listguard/backups/")[-1].rsplit("/", 1)[1]
            log_message(f"differences: {third.restore_backup('bucket:' + latest)}")
            third.await_convergence("/table", check=False)
            return all([
                check_result("keys through ListGuard", expected, third.gateway.list_keys("table/")),
                check_result("keys in the bucket", expected, (third.await_convergence("/", check=False), first.store.list_keys("table/"))[1]),
            ])


run_scenario(run_test)
