#!/usr/bin/env python3
"""A restore hides a producer's file that the old cluster listed, and that nobody changed since before the backup.

Trigger: a client creates the file's directory before the store lists it, and the backup follows within a lag bound.
CONTROL=1 takes the backup once the file is listed.
"""
from library.operations import *


def run_test():
    with Cluster(max_lag="6s", settings={"simulator.lag-mode": "worst-case"}) as cluster:
        cluster.gateway.put_object("other/file")
        time.sleep(8)
        backup = cluster.start_paused_backup()
        cluster.store.put_object("events/producer-part")
        cluster.gateway.put_object("events/client-part")
        is_listed = lambda: "events/producer-part" in cluster.gateway.list_keys("events/")
        if CONTROL:
            wait_until(is_listed, "the listing of the producer's file")
        backup.send_signal(signal.SIGCONT)
        backup_file = backup.communicate()[0].strip()
        wait_until(is_listed, "the listing of the producer's file")
        cluster.await_convergence("/events")
        before = cluster.gateway.list_keys("events/")

        cluster.replace_index()
        log_message(f"differences: {cluster.restore_backup(backup_file)}")
        time.sleep(20)
        return check_result("keys after the restore", before, cluster.gateway.list_keys("events/"))


run_scenario(run_test)
