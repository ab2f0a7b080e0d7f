#!/usr/bin/env python3
"""After `node replace`, step 2 of backup.md ("reuse the old settings files") gives a cluster that never gets a quorum.

Trigger: the runbook's `cluster configure-node` and `node replace` at any time before the restore. CONTROL=1 omits them.
The script follows the corrected step, which also sets `cluster.peers` and `cluster.replicas`.
"""
from library.operations import *


def run_test():
    with Cluster(node_count=3) as cluster:
        cluster.gateway.put_object("table/part-0")
        names = cluster.index_names
        if not CONTROL:
            cluster.run_command("cluster", "configure-node", "--directory", cluster.directory, "--host", "127.0.0.1", "--base-port", cluster.base_port + 9)
            cluster.stop_processes(["index-1"])
            added = cluster.start_command("server", "--config", cluster.directory / "index-3/index-3.properties")
            atexit.register(added.kill)
            cluster.run_command("node", "replace", 1, 3, f"127.0.0.1:{cluster.base_port + 10}")
            names = ["index-0", "index-2", "index-3"]
        backup_file = cluster.take_backup()
        cluster.stop_processes([name for name in names if name != "index-3"])
        if not CONTROL:
            added.kill()
            added.wait()
        incarnation = random.getrandbits(62) + 1
        ports = {name: cluster.base_port + 3 * int(name[-1]) + 1 for name in names}
        peers = ",".join(f"{name[-1]}=127.0.0.1:{port}" for name, port in ports.items())
        for name in names:
            shutil.rmtree(cluster.directory / name / "data")
            cluster.write_setting(name, "cluster.incarnation", incarnation)
            cluster.write_setting(name, "cluster.peers", peers)
            cluster.write_setting(name, "cluster.replicas", 3)
            atexit.register(cluster.start_command("server", "--config", cluster.directory / name / f"{name}.properties").kill)
        time.sleep(30)
        restore = cluster.run_command("restore", "--take-over", backup_file, check=False)
        log_message(cluster.run_command("status", check=False).output)
        return check_result("exit status of the restore", 0, restore.returncode)


run_scenario(run_test)
