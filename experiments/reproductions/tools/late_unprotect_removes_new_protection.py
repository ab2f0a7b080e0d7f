#!/usr/bin/env python3
"""One `unprotect` is applied twice, and the second time it removes a later protection.

Trigger: the node that receives the request is paused, so the command retries on another node. The paused node resumes after `protect`.
The proxies change no byte and only time the SIGSTOP. CONTROL=1 resumes the node before `protect`.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        cluster.gateway.put_object("orders/part-0")
        cluster.run_command("protect", "/orders")
        requests, paused_ids = [], []

        def pause_at_unprotect(name, chunk):
            # The command's first request with the path lists the protections, and the second is the change.
            if b"/orders" in chunk:
                requests.append(chunk)
                if len(requests) == 2:
                    paused_ids.append(cluster.get_process_id(name))
                    os.kill(paused_ids[0], signal.SIGSTOP)
                    time.sleep(0.2)

        ports = [cluster.base_port + 50 + node_id for node_id in range(3)]
        for node_id, name in enumerate(cluster.index_names):
            TcpProxy(ports[node_id], cluster.base_port + 3 * node_id, lambda chunk, name=name: pause_at_unprotect(name, chunk))
        cluster.environment.update(LISTGUARD_DISCOVERY="false", LISTGUARD_ENDPOINTS=",".join(f"127.0.0.1:{port}" for port in ports))
        cluster.run_command("unprotect", "/orders")
        if CONTROL:
            os.kill(paused_ids[0], signal.SIGCONT)
            time.sleep(5)
        cluster.run_command("protect", "/orders")
        os.kill(paused_ids[0], signal.SIGCONT)
        time.sleep(5)
        return all([
            check_result("`protect --list` has /orders", True, "/orders" in cluster.run_command("protect", "--list").output),
            check_result("exit status of `rm -r /orders`", 1, cluster.run_command("rm", "-r", "/orders", check=False).returncode),
            check_result("keys", ["orders/part-0"], cluster.gateway.list_keys("orders/")),
        ])


run_scenario(run_test)
