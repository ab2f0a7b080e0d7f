"""A file is deleted, another is renamed, and a backup goes to the bucket. The index is then replaced, and restored from bucket:latest.

The store's listings lag for their whole bound of 25 s. Neither path may return. CONTROL=1 names the backup as the command printed it.
"""
from support import *

LAG_SECONDS = 25


def run_case():
    settings = {"simulator.lag-mode": "worst-case", "store.longest-request": "1s", "reconciler.ownership-grace": "10s", "reconciler.upload-lease-percent": 200}
    with Cluster(node_count=1, max_lag=f"{LAG_SECONDS}s", settings=settings) as cluster:
        for name in ("deleted", "kept", "source"):
            cluster.store.put_object(f"table/{name}")
        cluster.run_command("import", "/")
        cluster.run_command("backup", "bucket:")
        wait_until(lambda: cluster.store.list_keys(".listguard/backups/"), "the listing of the first backup")
        cluster.run_command("rm", "/table/deleted")
        cluster.run_command("mv", "/table/source", "/table/renamed")
        location = cluster.run_command("backup", "bucket:").output.strip()
        cluster.replace_index()
        process = cluster.run_command("restore", "--take-over", location if CONTROL else "bucket:latest", timeout=600)
        log_message(f"the last backup is {location}; restore printed: {process.errors_text.splitlines()[0]!r} {process.output!r}")
        return check_result("listing after the restore", ["/table/kept", "/table/renamed"], cluster.run_command("ls", "/table").output.split())


run_scenario(run_case)
