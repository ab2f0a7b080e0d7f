#!/usr/bin/env python3
"""On MinIO, `fsck --repair`, `import` and `restore` drop a directory's intact files if a producer wrote an object with the directory's name.

Each command gets its own directory. MINIO is the server (default: minio). CONTROL=1 gives the producer's objects other names.
"""
from minio_support import *


def run_test():
    with start_minio_cluster() as cluster:
        keys = {name: [f"{name}/part-{index}" for index in range(2)] for name in ["checked", "imported", "restored"]}
        for key in keys["checked"] + keys["restored"]:
            cluster.gateway.put_object(key)
        for key in keys["imported"]:
            cluster.store.put_object(key)
        cluster.run_command("import", "/imported")
        cluster.await_convergence("/restored")
        cluster.await_convergence("/checked")
        for name in keys:
            cluster.store.put_object(name + ("-other" if CONTROL else ""), b"")

        def check_directory(name, command):
            statuses = [cluster.store.send_request("GET", key).status for key in keys[name]]
            log_message(f"GET of the objects in MinIO: {statuses}")
            return check_result(f"listing after {command}", keys[name], cluster.gateway.list_keys(name + "/"))

        if not all(check_directory(name, "the direct write") for name in keys):
            raise SetupError("the direct write changed a listing")
        backup_file = cluster.take_backup()
        commands = [cluster.start_command("fsck", "--repair", "/checked"), cluster.start_command("import", "/imported")]
        for command in commands:
            log_message(f"{command.args[1]}: {command.communicate()[0]!r}, exit {command.returncode}")
        results = [check_directory("checked", "fsck --repair"), check_directory("imported", "import")]
        cluster.replace_index()
        log_message(f"differences: {cluster.restore_backup(backup_file)}")
        return all([*results, check_directory("restored", "restore")])


run_scenario(run_test)
