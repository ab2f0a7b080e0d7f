"""A snapshot has two imported files with user metadata: an empty one, and one whose metadata a client replaces after the backup.

After a restore, the snapshot must still have the metadata of both. CONTROL=1 omits the restore.
"""
from support import *


def run_case():
    with Cluster(node_count=1, settings=FAST_RESTORE_SETTINGS) as cluster:
        cluster.store.put_object("table/empty", b"", {"x-amz-meta-version": "1"})
        cluster.store.put_object("table/updated", b"rows", {"x-amz-meta-version": "1"})
        cluster.run_command("import", "/table")
        cluster.run_command("snapshot", "create", "/table", "first")
        location = cluster.run_command("backup", cluster.work_directory).output.strip()
        cluster.gateway.put_object("table/updated", b"rows", {"x-amz-meta-version": "2"})
        cluster.run_command("await-converged", "/")
        if not CONTROL:
            cluster.replace_index()
            cluster.run_command("restore", "--take-over", location)
        versions = {name: cluster.gateway.send_request("GET", f"table/.snapshot/first/{name}").getheader("x-amz-meta-version") for name in ("empty", "updated")}
        return check_result("x-amz-meta-version in the snapshot", {"empty": "1", "updated": "1"}, versions)


run_scenario(run_case)
