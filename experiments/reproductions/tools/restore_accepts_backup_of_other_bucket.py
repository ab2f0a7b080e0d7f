#!/usr/bin/env python3
"""`restore` accepts the backup of an unrelated cluster and bucket, and moves this bucket's converged files off their keys.

Trigger: two clusters back up to one directory, whose file names have only a time, and "the latest backup" is the other cluster's.
CONTROL=1 omits the other cluster's backup. If the wrong backup is refused, the script restores the right one.
"""
from library.operations import *


def run_test():
    with Cluster() as production:
        for key in ["warehouse/orders/part-0", "warehouse/orders/part-1"]:
            production.gateway.put_object(key)
        production.await_convergence("/warehouse")
        expected = production.store.list_keys("warehouse/")
        own_backup = production.take_backup()
        if not CONTROL:
            with Cluster(port_offset=20, node_count=1) as staging:
                staging.gateway.put_object("warehouse/test/part-0")
                staging.run_command("backup", production.work_directory / "backups")
        production.replace_index()
        restore = production.run_command("restore", "--take-over", max((production.work_directory / "backups").glob("*.backup")), check=False)
        log_message(restore.output)
        if restore.returncode != 0:
            production.restore_backup(own_backup)
        production.wait_until_serving()
        production.await_convergence("/", check=False)
        production.run_command("fsck", "/", check=False)
        return all([
            check_result("keys through ListGuard", expected, production.gateway.list_keys("warehouse/")),
            check_result("keys in the bucket", expected, production.store.list_keys("warehouse/")),
        ])


run_scenario(run_test)
