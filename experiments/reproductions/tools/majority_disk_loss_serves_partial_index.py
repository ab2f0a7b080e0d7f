#!/usr/bin/env python3
"""Five nodes, of which three restart with empty disks, serve a partly empty index without a warning.

The script also checks that a later restore has every file, which held in the one run.
Trigger: the three nodes start (as the systemd unit does) before the operator restores. CONTROL=1 leaves them stopped.
"""
from library.operations import *


def run_test():
    # The copy delay is 15 minutes, the default under _temporary.
    with Cluster(settings={"reconciler.copy-delay-percent": 90000}, node_count=5) as cluster:
        for number in range(30):
            for part in range(2):
                cluster.gateway.put_object(f"table/day={number}/part-{part}")
        expected = cluster.gateway.list_keys("table/")
        cluster.stop_processes(["gateway-0"], signal.SIGTERM)
        backup_file = cluster.take_backup()
        lost_names = ["index-1", "index-2", "index-3"]
        cluster.stop_processes(lost_names)
        for name in lost_names:
            shutil.rmtree(cluster.directory / name / "data")
            (cluster.directory / name / "data").mkdir()
        results = []
        if not CONTROL:
            cluster.start_processes(check=False)
            time.sleep(10)
            log_message(cluster.run_command("status", check=False).output)
            listing = cluster.run_command("ls", "-R", "/table", check=False)
            if listing.returncode == 0 or "No such file" in listing.errors_text:
                results.append(check_result("file count of an answered listing", len(expected), listing.output.count("part-")))
        time.sleep(45)
        log_message(f"staging objects: {len(cluster.store.list_keys('.listguard/staging/'))}")
        running_names = [name for name in cluster.index_names if (cluster.directory / name / "pid").exists() and is_running(cluster.get_process_id(name))]
        cluster.stop_processes(running_names)
        cluster.stop_processes = lambda names: None
        cluster.replace_index()
        log_message(f"differences: {cluster.restore_backup(backup_file)}")
        results.append(check_result("files missing after the restore", [], sorted(set(expected) - set(cluster.gateway.list_keys("table/")))))
        return all(results)


run_scenario(run_test)
