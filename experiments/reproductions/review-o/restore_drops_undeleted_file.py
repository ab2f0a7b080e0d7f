"""A file is deleted under a retention, and undeleted once its bytes have left its key. A backup follows, and the index is then lost.

Nobody changes the file after the backup, so the restore must keep it. CONTROL=1 waits for its copy to its key before the backup.
"""
from support import *


def run_case():
    with Cluster(node_count=1, max_lag="8s", settings=FAST_RESTORE_SETTINGS) as cluster:
        for name in ("kept", "undeleted"):
            cluster.gateway.put_object(f"table/{name}", name.encode())
        cluster.run_command("retention", "set", "/table", "--keep", "7d")
        wait_until(lambda: cluster.store.get_status("HEAD", "table/undeleted") == 200, "the copy to the file's key")
        cluster.run_command("await-converged", "/table")
        cluster.run_command("rm", "/table/undeleted")
        wait_until(lambda: cluster.store.get_status("HEAD", "table/undeleted") == 404, "the DELETE of the file's key")
        cluster.run_command("undelete", "/table/undeleted")
        if CONTROL:
            cluster.run_command("await-converged", "/table")
        expected = read_files(cluster, "table/")
        location = cluster.run_command("backup", cluster.work_directory).output.strip()
        cluster.replace_index()
        process = cluster.run_command("restore", "--take-over", location, timeout=600)
        log_message(f"restore printed {process.output!r}; the bucket has {cluster.store.list_keys(HISTORY_PREFIX)}")
        return check_result("files after the restore", expected, read_files(cluster, ""))


run_scenario(run_case)
