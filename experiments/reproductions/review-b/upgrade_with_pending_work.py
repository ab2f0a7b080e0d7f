#!/usr/bin/env python3
"""Upgrades from $PREVIOUS_LISTGUARD with legacy snapshots, a replaced node, a lagging follower and pending reconciler work."""
import itertools, os, time
import library.replication as replication_support
from library.scenario import S3Client
from library.replication import print_step, require_setup, run_case, wait_until


def check_upgrade(cluster):
    replication_support.LISTGUARD = os.environ["PREVIOUS_LISTGUARD"]
    cluster.start_cluster(3, {"replication.log-size": "2MiB", "cluster.partitions": 1, "node.threads": 2, "replication.election-timeout": "2s"})
    store = S3Client(cluster.environment["LISTGUARD_STORE_ENDPOINT"], cluster.environment)
    indexes = itertools.count()

    def write_until_snapshot():
        previous_index = cluster.find_snapshot(0, 1)[0]
        while cluster.find_snapshot(0, 1)[0] == previous_index:
            cluster.put_objects([f"padding/{next(indexes)}" for _ in range(32)], 1900)

    for index in range(10):
        store.put_object(f"table/adopted/{index}")
    new_id, address = cluster.configure_node()
    cluster.start_node(new_id)
    write_until_snapshot()
    require_setup(cluster.run_command("node", "replace", 2, new_id, address, timeout=60).returncode == 0, "node replace failed")
    cluster.stop_node(2)
    require_setup(cluster.wait_until_healthy(30), "unhealthy after node replace")
    cluster.stop_node(1)
    write_until_snapshot()
    cluster.put_objects([f"table/new/{index}" for index in range(10)] + ["table/adopted/0"])
    for key in ["table/adopted/1", "table/adopted/2", "table/new/1"]:
        cluster.send_request("DELETE", key)
    cluster.send_request("PUT", "table/renamed", query={"renameObject": ""}, headers={"x-amz-rename-source": "/data/table/adopted/3"})
    expected_keys = sorted(require_setup(cluster.list_objects("table/"), "listing failed"))
    for node_id in (0, new_id):
        cluster.stop_node(node_id)
    print_step("Upgrading")
    replication_support.LISTGUARD = os.environ["LISTGUARD"]
    for node_id in (0, 1, new_id):
        cluster.start_node(node_id)
    is_healthy = bool(cluster.wait_until_healthy(60))
    has_listing = sorted(wait_until(lambda: cluster.list_objects("table/"), 20) or []) == expected_keys
    is_converged = wait_until(lambda: store.list_keys("table/") == expected_keys, 45)
    print_step(f"{is_healthy=} {has_listing=} {is_converged=} running={[cluster.is_node_running(node_id) for node_id in cluster.pids]}")
    return is_healthy and has_listing and is_converged


run_case(check_upgrade)
