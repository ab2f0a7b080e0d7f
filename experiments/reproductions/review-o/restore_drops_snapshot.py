"""Two trees get a snapshot each. A file of one is then renamed, and a file of the other deleted. A backup follows, and the index is lost.

Nothing changes after the backup, so the restore must keep both snapshots. CONTROL=1 waits for the files' copies before the backup.
"""
from support import *

TREES = ("renamed", "deleted")


def read_snapshots(cluster):
    return {key: text for tree in TREES for key, text in read_files(cluster, f"{tree}/.snapshot/s/").items()}


def run_case():
    with Cluster(node_count=1, max_lag="8s", settings=FAST_RESTORE_SETTINGS) as cluster:
        for tree in TREES:
            for name in ("changed", "kept"):
                cluster.gateway.put_object(f"{tree}/{name}", f"{tree} {name}".encode())
            cluster.run_command("snapshot", "create", f"/{tree}", "s")
        cluster.run_command("await-converged", "/")
        expected = read_snapshots(cluster)
        cluster.gateway.rename_object("renamed/changed", "renamed/moved")
        cluster.gateway.send_request("DELETE", "deleted/changed")
        if CONTROL:
            cluster.run_command("await-converged", "/")
        location = cluster.run_command("backup", cluster.work_directory).output.strip()
        cluster.replace_index()
        log_message(cluster.run_command("restore", "--take-over", location, timeout=600).output)
        return check_result("files of the snapshots after the restore", expected, read_snapshots(cluster))


run_scenario(run_case)
