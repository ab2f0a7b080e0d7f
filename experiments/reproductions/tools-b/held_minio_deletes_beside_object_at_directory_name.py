#!/usr/bin/env python3
"""On MinIO, a delete and a rename in a directory must converge although a producer wrote an object with the directory's name. This held."""
from minio_support import *


def run_test():
    with start_minio_cluster() as cluster:
        for name in ["deleted", "renamed", "kept"]:
            cluster.gateway.put_object(f"orders/{name}")
        cluster.await_convergence("/orders")
        producer_key = "orders-other" if CONTROL else "orders"
        cluster.store.put_object(producer_key, b"")
        cluster.gateway.delete_object("orders/deleted")
        cluster.gateway.rename_object("orders/renamed", "moved")
        converged = cluster.await_convergence("/", check=False, timeout="70s").returncode == 0
        statuses = [cluster.store.send_request("HEAD", f"orders/{name}").status for name in ["deleted", "renamed"]]
        log_message(f"converged: {converged}; HEAD of the removed keys: {statuses}")
        results = [check_result("await-converged succeeded beside the removed objects", False, converged and 200 in statuses)]
        # The remedy that `fsck` gives for a shadowed object.
        cluster.store.delete_object(producer_key)
        cluster.await_convergence("/", check=False, timeout="70s")
        results.append(check_result("keys in the bucket", ["orders/kept"], cluster.store.list_keys("orders")))
        log_message(cluster.run_command("import", "/orders").output)
        results.append(check_result("listing after an import", ["moved", "orders/kept"], cluster.gateway.list_keys()))
        return all(results)


run_scenario(run_test)
