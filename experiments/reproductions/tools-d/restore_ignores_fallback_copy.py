#!/usr/bin/env python3
"""A restore removes a renamed file that nobody changed, although the bucket has its fallback copy.

Trigger: a producer overwrites an imported file, a client renames it, and the producer writes its next file at the old key.
The backup and the loss of the index precede the copy to the new key. CONTROL=1 leaves the first overwrite out.
"""
from library.operations import *


def run_test():
    with Cluster(max_lag="6s") as cluster:
        cluster.store.put_object("landing/incoming", b"rows of day 1" if CONTROL else b"rows of day 0")
        time.sleep(7)
        cluster.run_command("import", "/landing")
        if not CONTROL:
            cluster.store.put_object("landing/incoming", b"rows of day 1")
        time.sleep(7)
        backup = cluster.start_paused_backup()
        cluster.gateway.rename_object("landing/incoming", "landing/day-1")
        time.sleep(2)
        cluster.store.put_object("landing/incoming", b"rows of day 2")
        backup.send_signal(signal.SIGCONT)
        backup_file = backup.communicate()[0].strip()
        log_message(f"keys before the loss of the index: {cluster.gateway.list_keys('landing/')}")

        cluster.replace_index()
        if cluster.store.list_keys("landing/day-1"):
            raise SetupError("the file was copied before the loss of the index")
        log_message(f"differences: {cluster.restore_backup(backup_file)}")
        response = cluster.gateway.send_request("GET", "landing/day-1")
        return check_result("/landing/day-1 after the restore", b"rows of day 1", response.body if response.status == 200 else response.status)


run_scenario(run_test)
