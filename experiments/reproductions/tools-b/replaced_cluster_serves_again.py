#!/usr/bin/env python3
"""A replaced cluster serves its stale index again once an empty object is written at its ownership key.

`restore` and CHANGELOG.md tell the operator to write that object, to use the backup of a predecessor that the owner does not list.
CONTROL=1 omits the object.
"""
from library.operations import *


def run_test():
    with Cluster(node_count=1) as old:
        old.gateway.put_object("orders/deleted")
        old.await_convergence("/orders")
        [ownership_key] = old.store.list_keys(".listguard/owners/")
        backup_file = old.take_backup()
        variables = {"endpoint": "LISTGUARD_STORE_ENDPOINT", "bucket": "LISTGUARD_BUCKET", "region": "AWS_REGION", "access-key": "AWS_ACCESS_KEY_ID", "secret-key": "AWS_SECRET_ACCESS_KEY"}
        new = Cluster(settings={f"store.{key}": old.environment[name] for key, name in variables.items()}, port_offset=200, node_count=1)
        new.creation_options[new.creation_options.index("--store-nodes") + 1] = 0
        with new:
            new.restore_backup(backup_file)
            new.gateway.delete_object("orders/deleted")
            if old.run_command("ls", "-R", "/", check=False).returncode == 0:
                raise SetupError("the old cluster serves after the restore")
            if not CONTROL:
                old.store.put_object(ownership_key, b"")
            time.sleep(20)
            listing = old.run_command("ls", "-R", "/", check=False)
            removal = old.run_command("mv", "/orders", "/archive", check=False)
            log_message(f"old cluster: {listing.output.split()}; new cluster: {new.list_paths()}")
            return check_result("exit statuses of `ls` and `mv` on the replaced cluster", [1, 1], [listing.returncode, removal.returncode])


run_scenario(run_test)
