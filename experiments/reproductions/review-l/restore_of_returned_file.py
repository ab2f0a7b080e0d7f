#!/usr/bin/env python3
"""A restore gives a file the bytes that a producer wrote to its key while the file had another name.

Each case renames a producer's file or its directory, overwrites the old key in the store, and renames it back.
A backup and the loss of the index follow at once. The cases named "control" omit the overwrite, and CONTROL=1 omits it in all.
The cases named "early" end five lag bounds before the backup.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

LAG_SECONDS = 8
ORIGINAL_BYTES, OTHER_BYTES = b"original rows", b"rows of another file"
CASES = [f"{directory_kind}/{target}-{variant}" for directory_kind in ("imported", "merged")
         for target in ("file", "directory") for variant in ("trigger", "control", "early")]


def rename_away_and_back(cluster, case):
    source, destination = (f"{case}/d/a", f"{case}/d/b") if "/file-" in case else (f"{case}/d/", f"{case}/e/")
    cluster.gateway.rename_object(source, destination)
    time.sleep(1)
    if not CONTROL and not case.endswith("control"):
        cluster.store.put_object(f"{case}/d/a", OTHER_BYTES)
    time.sleep(1)
    cluster.gateway.rename_object(destination, source)


def list_changed_cases(cluster, pool):
    bodies = pool.map(lambda case: cluster.gateway.send_request("GET", f"{case}/d/a").body, CASES)
    return {case: body for case, body in zip(CASES, bodies) if body != ORIGINAL_BYTES}


def run_test():
    os.environ.setdefault("INDEX_NODES", "1")
    with Cluster(max_lag=f"{LAG_SECONDS}s") as cluster, ThreadPoolExecutor(len(CASES)) as pool:
        for case in CASES:
            cluster.store.put_object(f"{case}/d/a", ORIGINAL_BYTES)
        cluster.run_command("import", "/imported")
        list(pool.map(lambda case: rename_away_and_back(cluster, case), [case for case in CASES if case.endswith("early")]))
        time.sleep(4 * LAG_SECONDS)
        backup = cluster.start_paused_backup()
        list(pool.map(lambda case: rename_away_and_back(cluster, case), [case for case in CASES if not case.endswith("early")]))
        backup.send_signal(signal.SIGCONT)
        backup_file = backup.communicate()[0].strip()
        if changed_cases := list_changed_cases(cluster, pool):
            raise SetupError(f"files with other bytes before the loss of the index: {changed_cases}")

        cluster.replace_index()
        print(*(line for line in cluster.restore_backup(backup_file) if not line.startswith("orphaned")), sep="\n")
        return check_result("files with other bytes after the restore", {}, list_changed_cases(cluster, pool))


run_scenario(run_test)
