#!/usr/bin/env python3
"""`restore` exits 0 with no difference, but files are lost.

Trigger: the node that receives the restore's erase_page request is paused, so the command retries on another node.
The paused node resumes while the restore is writing, and erases the root's entries.
The proxies change no byte, and only time the signals. CONTROL=1 resumes the node after the restore has ended.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

TABLE_COUNT = int(os.environ.get("TABLE_COUNT", "40"))
# BackupRequest.erase_page = true, and the tag of attempt_timestamp.
ERASE_REQUEST = b"\xa8\x01\x01\xb8\x01"
# A page of the restore has this name.
FILE_NAME = "part-0"


def run_test():
    # Files under _temporary stay at their staging keys for 15 minutes, as at the default lag bound.
    with Cluster(settings={"reconciler.temporary-copy-delay-percent": 90000}) as cluster:
        keys = [f"table-{index:03}/_temporary/{FILE_NAME}" for index in range(TABLE_COUNT)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(cluster.gateway.put_object, keys))
        backup_file = cluster.take_backup()
        cluster.replace_index()
        paused_ids, pages = [], []

        def handle_chunk(name, chunk):
            if ERASE_REQUEST in chunk and not paused_ids:
                paused_ids.append(cluster.get_process_id(name))
                os.kill(paused_ids[0], signal.SIGSTOP)
                log_message(f"paused {name}")
                time.sleep(0.2)
            if FILE_NAME.encode() in chunk:
                pages.append(chunk)
                if len(pages) == 10 and not CONTROL:
                    os.kill(paused_ids[0], signal.SIGCONT)
                    log_message("resumed it")

        ports = [cluster.base_port + 50 + node_id for node_id in range(3)]
        for node_id, name in enumerate(cluster.index_names):
            TcpProxy(ports[node_id], cluster.base_port + 3 * node_id, lambda chunk, name=name: handle_chunk(name, chunk))
        cluster.environment.update(LISTGUARD_DISCOVERY="false", LISTGUARD_ENDPOINTS=",".join(f"127.0.0.1:{port}" for port in ports))
        try:
            restore = cluster.run_command("restore", "--take-over", backup_file)
        finally:
            os.kill(paused_ids[0], signal.SIGCONT)
        cluster.wait_until_serving()
        log_message(f"differences: {restore.output.splitlines()}")
        cluster.run_command("fsck", "/", check=False)
        missing = sorted(set(keys) - set(cluster.gateway.list_keys()))
        log_message(f"{len(missing)} of {len(keys)} files are missing")
        log_message(f"staging objects: {len(cluster.store.list_keys('.listguard/st'))}, lost+found: {len(cluster.gateway.list_keys('lost+found'))}")
        return check_result("files of the backup that are not listed", [], missing)


run_scenario(run_test)
