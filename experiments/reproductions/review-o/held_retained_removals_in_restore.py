"""Files and directories are removed under a retention, in a shared, an adopted and an imported tree. A backup and the loss of the index follow at once.

No removed path may be listed after the restore, or once the bucket has converged.
"""
from support import *

TREES = ("shared", "adopted", "imported")


def run_case():
    with Cluster(node_count=1, max_lag="8s", settings={**FAST_RESTORE_SETTINGS, "simulator.lag-mode": "worst-case"}) as cluster:
        for tree in TREES:
            for name in ("kept", "deleted", "overwritten", "directory/a", "directory/child/b"):
                cluster.store.put_object(f"{tree}/{name}", b"old")
        cluster.run_command("adopt", "/adopted")
        cluster.run_command("import", "/imported")
        cluster.run_command("retention", "set", "/", "--keep", "7d")
        expected = {}
        for tree in TREES:
            cluster.run_command("rm", "-r", f"/{tree}/directory")
            cluster.gateway.put_object(f"{tree}/overwritten", b"new")
            cluster.gateway.send_request("DELETE", f"{tree}/deleted")
            expected.update({f"{tree}/kept": "old", f"{tree}/overwritten": "new"})
        location = cluster.run_command("backup", cluster.work_directory).output.strip()
        cluster.replace_index()
        print(cluster.run_command("restore", "--take-over", location, timeout=600).output)

        def check_files(description):
            return check_result(description, expected, {key: text for tree in TREES for key, text in read_files(cluster, f"{tree}/").items()})

        passed = check_files("files after the restore")
        cluster.run_command("await-converged", "/", timeout=600, check=False)
        print(cluster.run_command("undelete", "--list", "/").output)
        return check_files("files after the convergence") and passed


run_scenario(run_case)
