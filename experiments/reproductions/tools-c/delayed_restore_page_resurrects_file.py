#!/usr/bin/env python3
"""A file that was deleted after a restore is listed again when a partition that began during that restore heals.

Trigger: proxies delay all peer traffic of node 0, from the moment that it sends a page of the restore to the partition's leader.
The command finishes on the other nodes. Clients delete the files, their tombstones are pruned, and the partition heals.
The proxies change no byte. CONTROL=1 heals the partition before the deletes.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

TABLE_COUNT = 8


def run_test():
    base_port = int(os.environ["BASE_PORT"])
    peer_ports = [base_port + 3 * node_id + 1 for node_id in range(3)]
    proxy_ports = [base_port + 50 + node_id for node_id in range(3)]
    restoring, partitioned = threading.Event(), threading.Event()

    def handle_chunk(chunk):
        if restoring.is_set() and not partitioned.is_set() and re.search(rb"tables/\d+/part-0", chunk):
            partitioned.set()
            for proxy in proxies:
                proxy.connected.clear()
            log_message("node 0 is cut off from its peers")
            # Until now the command could reach only node 0.
            for node_id in (1, 2):
                TcpProxy(base_port + 60 + node_id, base_port + 3 * node_id)

    def heal_partition():
        for proxy in proxies:
            proxy.connected.set()
        log_message("the partition has healed")
        time.sleep(10)

    # Node 1 is the preferred leader of the only partition.
    proxies = [TcpProxy(proxy_ports[node_id], peer_ports[node_id], handle_chunk if node_id == 1 else lambda chunk: None) for node_id in range(3)]
    settings = {f"index-{caller}:cluster.peers": ",".join(
        f"{peer}=127.0.0.1:{proxy_ports[peer] if (caller == 0) != (peer == 0) else peer_ports[peer]}" for peer in range(3)) for caller in range(3)}
    with Cluster(settings={**settings, "cluster.partitions": 1}, node_count=3) as cluster:
        def list_files():
            return [key for key in cluster.gateway.list_keys("tables/") if not key.endswith("/")]

        keys = [f"tables/{table}/part-0" for table in range(TABLE_COUNT)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda key: cluster.gateway.put_object(key.removesuffix("part-0"), b""), keys))
            list(pool.map(cluster.gateway.put_object, keys))
        cluster.await_convergence()
        backup_file = cluster.take_backup()
        cluster.replace_index()

        restoring.set()
        cluster.environment.update(LISTGUARD_DISCOVERY="false", LISTGUARD_ENDPOINTS=",".join(f"127.0.0.1:{base_port + offset}" for offset in (0, 61, 62)))
        cluster.restore_backup(backup_file)
        if not partitioned.is_set() or list_files() != keys:
            raise SetupError("no page crossed the proxy, or the restored files differ from the backup")
        cluster.environment["LISTGUARD_ENDPOINTS"] = f"127.0.0.1:{base_port + 3},127.0.0.1:{base_port + 6}"
        if CONTROL:
            heal_partition()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(cluster.gateway.delete_object, keys))
        cluster.await_convergence()
        if list_files():
            raise SetupError("deleted files are listed before the partition heals")
        heal_partition()
        reappeared = list_files()
        return check_result("deleted files that are listed", [], reappeared)


run_scenario(run_test)
