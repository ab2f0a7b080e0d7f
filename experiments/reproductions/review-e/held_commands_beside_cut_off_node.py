#!/usr/bin/env python3
"""Checks operator commands while node 0 of 3 is cut off from its peers, with an earlier token and with one that was issued since.

Trigger: proxies delay all peer traffic of node 0. CONTROL=1 leaves it connected.
"""
from concurrent.futures import ThreadPoolExecutor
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
        cluster.store.put_object("adopted/part-0")
        if not CONTROL:
            for proxy in proxies:
                proxy.connected.clear()
        time.sleep(5)
        tokens = {"earlier": cluster.environment["LISTGUARD_TOKEN"], "new": cluster.run_command("token", "create", "operator", "--admin", "/").output.strip()}
        commands = [("status",)] * 6 + [("explain", "/orders/part-0"), ("fsck", "/orders"), ("import", "/adopted"), ("token", "list"), ("protect", "/orders")] * 2
        failures = []
        for name, token in tokens.items():
            cluster.environment["LISTGUARD_TOKEN"] = token
            log_message(f"with the {name} token")
            with ThreadPoolExecutor(6) as pool:
                results = list(pool.map(lambda command: cluster.run_command(*command, check=False), commands))
            failures += [(name, command[0], result.returncode) for command, result in zip(commands, results) if result.returncode != 0]
        return check_result("failed commands", [], failures)


run_scenario(run_test)
