#!/usr/bin/env python3
"""A revoked `initial-admin` is valid while a restore runs, and a token that it creates then stays valid afterwards.

Trigger: the revoked token runs `token create` between the new cluster's start and the end of the restore (9 minutes or more at the defaults).
CONTROL=1 runs that command after the restore instead.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        cluster.gateway.put_object("orders/part-0")
        revoked_token = cluster.environment["LISTGUARD_TOKEN"]
        admin_token = cluster.run_command("token", "create", "operator", "--admin", "/").output.strip()

        def run_as(token, *arguments):
            cluster.environment["LISTGUARD_TOKEN"] = token
            return cluster.run_command(*arguments, check=False)

        run_as(admin_token, "token", "revoke", "initial-admin")
        backup_file = cluster.take_backup()
        cluster.replace_index()
        create = ["token", "create", "from-revoked", "--admin", "/"]
        new_token = "" if CONTROL else run_as(revoked_token, *create).output.strip()
        if run_as(revoked_token, "restore", "--take-over", backup_file).returncode != 0:
            settings_file = cluster.directory / "index-0" / "index-0.properties"
            cluster.environment["LISTGUARD_TOKEN"] = cluster.run_command("token", "create", "restore", "--admin", "/", "--config", settings_file).output.strip()
            cluster.run_command("restore", "--take-over", backup_file)
        cluster.wait_until_serving()
        if CONTROL:
            new_token = run_as(revoked_token, *create).output.strip()
        deleted = bool(new_token) and run_as(new_token, "rm", "-r", "/orders").returncode == 0
        return check_result("a token that the revoked one created deletes /orders", False, deleted)


run_scenario(run_test)
