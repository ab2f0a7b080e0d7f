#!/usr/bin/env python3
"""Files that were deleted after a restore are listed again when a node that was paused during that restore resumes.

Trigger: one node is paused while it writes the restore's pages. The command finishes on the other nodes.
Clients delete the files, their tombstones are pruned, and the node resumes.
The proxies change no byte, and only time the signal. CONTROL=1 kills and restarts the paused node instead.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

TABLE_COUNT = int(os.environ.get("TABLE_COUNT", "64"))
FILE_COUNT = int(os.environ.get("FILE_COUNT", "1"))


def run_test():
    with Cluster() as cluster:
        keys = [f"tables/{table:03}/part-{index}" for table in range(TABLE_COUNT) for index in range(FILE_COUNT)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda key: cluster.gateway.put_object(key, b""), [f"tables/{table:03}/" for table in range(TABLE_COUNT)]))
            list(pool.map(cluster.gateway.put_object, keys))
        cluster.await_convergence()
        backup_file = cluster.take_backup()
        cluster.replace_index()
        paused_names, pages = [], []

        def list_files():
            return [key for key in cluster.gateway.list_keys("tables/") if not key.endswith("/")]

        def pause_node(name):
            os.kill(cluster.get_process_id(name), signal.SIGSTOP)
            log_message(f"paused {name}")

        def handle_chunk(name, chunk):
            pages.extend(re.findall(rb"tables/\d+/part-0", chunk))
            if len(pages) >= 24 and not paused_names:
                paused_names.append(name)
                threading.Timer(float(os.environ.get("PAUSE_DELAY", "0.02")), pause_node, [name]).start()

        ports = [cluster.base_port + 50 + node_id for node_id in range(3)]
        for node_id, name in enumerate(cluster.index_names):
            TcpProxy(ports[node_id], cluster.base_port + 3 * node_id, lambda chunk, name=name: handle_chunk(name, chunk))
        cluster.environment.update(LISTGUARD_DISCOVERY="false", LISTGUARD_ENDPOINTS=",".join(f"127.0.0.1:{port}" for port in ports))
        try:
            cluster.restore_backup(backup_file)
            if list_files() != sorted(keys):
                raise SetupError("the restored files differ from the backup")
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(cluster.gateway.delete_object, keys))
            cluster.await_convergence()
            if list_files():
                raise SetupError("deleted files are listed before the node resumes")
            if CONTROL:
                cluster.stop_processes(paused_names)
                cluster.start_processes()
        finally:
            os.kill(cluster.get_process_id(paused_names[0]), signal.SIGCONT)
        time.sleep(12)
        reappeared = list_files()
        return check_result("deleted files that are listed", [], reappeared)


run_scenario(run_test)
