#!/usr/bin/env python3
"""Checks `node confirm-disk` of this release and of $PREVIOUS_LISTGUARD, after a simulated reboot while another node is down."""
from library.operations import *


def run_test():
    mark_directory = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, mark_directory)
    with Cluster(settings={"replication.mark-directory": mark_directory}, node_count=3) as cluster:
        settings_file = cluster.directory / "index-1" / "index-1.properties"
        results, keys = [], []
        cluster.stop_processes(["index-2"])
        for round_index, launcher in enumerate([cluster.launcher, os.environ["PREVIOUS_LISTGUARD"]]):
            keys.append(f"orders/part-{round_index}")
            cluster.gateway.put_object(keys[-1])
            cluster.stop_processes(["index-1"])
            for entry in mark_directory.rglob("*"):
                if entry.is_file():
                    entry.unlink()
            node = subprocess.Popen([cluster.launcher, "server", "--config", settings_file], env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            atexit.register(node.kill)
            (cluster.directory / "index-1" / "pid").write_text(str(node.pid))
            time.sleep(10)
            results.append(check_result("exit status of status before the confirmation", 1, cluster.run_command("status", check=False).returncode))
            confirmation = cluster.run_command("node", "confirm-disk", 1, check=False, launcher=launcher)
            results.append(check_result(f"exit status of confirm-disk ({confirmation.output.strip()})", 0, confirmation.returncode))
            results.append(check_result("listed files", keys, cluster.gateway.list_keys("orders/")))
        return all(results)


run_scenario(run_test)
