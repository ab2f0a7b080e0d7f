#!/usr/bin/env python3
"""`restore` takes the bucket over, imports the revocation of the token that it runs with, and fails. So does the documented rerun.

Trigger: initial-admin was revoked before the backup, and the restore runs with the new cluster's cluster.env (backup.md, step 3).
CONTROL=1 omits the revocation. A refusal before the takeover also passes.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        cluster.gateway.put_object("table/part-0")
        initial_token = cluster.environment["LISTGUARD_TOKEN"]
        cluster.environment["LISTGUARD_TOKEN"] = cluster.run_command("token", "create", "operations", "--admin", "/").output.strip()
        if not CONTROL:
            cluster.run_command("token", "revoke", "initial-admin")
        backup_file = cluster.take_backup()
        cluster.replace_index()
        cluster.environment["LISTGUARD_TOKEN"] = initial_token
        owners = cluster.store.list_keys(".listguard/owners/")
        statuses = [cluster.run_command("restore", "--take-over", backup_file, check=False).returncode]
        if statuses[0] != 0:
            statuses.append(cluster.run_command("restore", "--take-over", backup_file, check=False).returncode)
        time.sleep(2)
        return check_result("the restore succeeded, or left the owner unchanged", True, 0 in statuses or owners == cluster.store.list_keys(".listguard/owners/"))


run_scenario(run_test)
