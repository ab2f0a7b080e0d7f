#!/usr/bin/env python3
"""Protections must survive a store outage and three successive losses of the index, and their snapshots must be deleted."""
import json
from library.operations import *


def run_test():
    with Cluster(max_lag="2s") as cluster:
        list_protected = lambda: sorted(entry["path"] for entry in json.loads(cluster.run_command("protect", "--list", "--json").output)["paths"])
        list_snapshots = lambda: cluster.store.list_keys(".listguard/protections/")
        paths, results = ["/a", '/b "é" \\ 表', "/c", "/d"], []
        for path in paths:
            cluster.gateway.put_object(f"{path[1:]}/file")
        cluster.run_command("protect", paths[0])
        backup_file = cluster.take_backup()

        store_process_id = cluster.get_process_id("store-0")
        os.kill(store_process_id, signal.SIGSTOP)
        try:
            outage_status = cluster.run_command("protect", paths[1], check=False).returncode
        finally:
            os.kill(store_process_id, signal.SIGCONT)
        results.append(check_result("protect fails in a store outage", True, outage_status != 0))
        cluster.run_command("protect", paths[1])

        for count in (2, 3, 4):
            cluster.replace_index()
            cluster.run_command("unprotect", paths[0], check=False)
            print(cluster.run_command(*(["restore", "--take-over", backup_file] if count == 3 else ["recover", "--take-over"])).output)
            cluster.wait_until_serving()
            results.append(check_result("protected paths", paths[:count], list_protected()))
            if count == 2:
                cluster.run_command("protect", paths[2])
            elif count == 3:
                cluster.run_command("protect", paths[3])
                wait_until(list_snapshots, "a snapshot")
                wait_until(lambda: not list_snapshots(), "the deletion of the snapshots")
        return all(results)


run_scenario(run_test)
