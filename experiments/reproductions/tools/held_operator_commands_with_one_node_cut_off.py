#!/usr/bin/env python3
"""Checks that operator commands succeed while one of three nodes is cut off from its peers.

Trigger: proxies delay all peer traffic of node 0. CONTROL=1 leaves it connected.
"""
from library.operations import *


def run_test():
    base_port = int(os.environ["BASE_PORT"])
    peer_ports = [base_port + 3 * node_id + 1 for node_id in range(3)]
    proxy_ports = [base_port + 50 + node_id for node_id in range(3)]
    proxies = [TcpProxy(*ports) for ports in zip(proxy_ports, peer_ports)]
    settings = {f"index-{caller}:cluster.peers": ",".join(
        f"{peer}=127.0.0.1:{proxy_ports[peer] if (caller == 0) != (peer == 0) else peer_ports[peer]}" for peer in range(3)) for caller in range(3)}
    with Cluster(settings=settings, node_count=3) as cluster:
        cluster.gateway.put_object("orders/part-0")
        cluster.run_command("token", "create", "leaked", "--write", "/")
        token_id = re.search(r"(\w+) +leaked", cluster.run_command("token", "list").output)[1]
        if not CONTROL:
            for proxy in proxies:
                proxy.connected.clear()
        time.sleep(8)
        commands = [("ls", "/orders"), ("token", "revoke", token_id), ("protect", "/orders"), ("status",), ("backup", cluster.work_directory / "backups")]
        failure_counts = {command[0]: 0 for command in commands}
        for _ in range(int(os.environ.get("ROUND_COUNT", "4"))):
            for command in commands:
                failure_counts[command[0]] += cluster.run_command(*command, check=False).returncode != 0
        return check_result("failed commands", dict.fromkeys(failure_counts, 0), failure_counts)


run_scenario(run_test)
