#!/usr/bin/env python3
"""A restore lists one file under two names.

An imported file is in a directory whose import of earlier writes is pending. A client renames the file before
a backup's timestamp, and renames it back while the backup waits for that import. CONTROL=1 renames it back after the backup.
"""
from library.operations import *


def run_test():
    os.environ.setdefault("INDEX_NODES", "1")
    with Cluster(max_lag="5s", settings={"simulator.lag-mode": "worst-case"}) as cluster:
        cluster.store.put_object("table/a", b"rows")
        time.sleep(5)
        cluster.run_command("import", "/table")
        backup = cluster.start_paused_backup()
        # A directory that arrives in a merged one gets an import of earlier writes.
        cluster.gateway.rename_object("table/", "table.old/")
        cluster.gateway.rename_object("table.old/", "table/")
        cluster.gateway.rename_object("table/a", "table/b")
        backup.send_signal(signal.SIGCONT)
        log_message(f"backup: {backup.stderr.readline().strip()}")
        if CONTROL:
            backup.wait()
        cluster.gateway.rename_object("table/b", "table/a")
        backup_file = backup.communicate()[0].strip()
        log_message(f"keys before the loss of the index: {cluster.gateway.list_keys()}")

        cluster.replace_index()
        log_message(f"differences: {cluster.restore_backup(backup_file)}")
        keys = cluster.gateway.list_keys("table/")
        return check_result(f"number of names of the file in {keys}", 1, len(keys))


run_scenario(run_test)
