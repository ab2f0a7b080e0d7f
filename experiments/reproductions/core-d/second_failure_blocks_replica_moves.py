#!/usr/bin/env python3
"""Node 2 is lost. The node that takes its replicas is lost too, as a group starts to use it. Another node must then get those replicas.

MODE=replace (default) uses `node replace` twice. MODE=rebuild starts five nodes and leaves both rebuilds to the cluster.
MODE=return starts four. The second node is restarted after replication.rebuild-delay, and the cluster must then survive the kill of a third.
CONTROL=1 kills the second node after its moves have ended.
"""
import os, pathlib, signal, struct, subprocess, sys, tempfile, time, traceback
from cluster_nodes import BASE_PORT, LISTGUARD, Nodes
from cluster_parameters import IS_CONTROL, SetupError, wait_until

MODE, TIMEOUT_SECONDS, CONFIGURATION_RECORD_TYPE = os.environ.get("MODE", "replace"), int(os.environ.get("TIMEOUT_SECONDS", 75)), 2
IS_REBUILD, REBUILD_DELAY_SECONDS = MODE != "replace", 10


def count_configurations(nodes, node, group_id):
    """Counts the group's configuration entries in the node's log. replication.md has the record format."""
    count = 0
    for path in nodes.get_path(node, "data/log").glob("*.log"):
        with path.open("rb") as segment:
            data, offset = segment.read(1 << 20), 0
        while offset + 31 <= len(data) and (header := struct.unpack_from(">IIIBH", data, offset))[1]:
            count, offset = count + (header[3:] == (CONFIGURATION_RECORD_TYPE, group_id)), offset + header[1]
    return count


def start_replacement(nodes, old_node):
    nodes.start_node(new_node := nodes.configure_node())
    wait_until(lambda: nodes.is_live(new_node), 90, .2)
    return nodes.start_command("node", "replace", old_node, new_node, f"127.0.0.1:{nodes.get_peer_port(new_node)}")


def check_cluster(nodes):
    uses_nodes = lambda node_ids: any(set(node_ids) & {*target_ids, *previous_ids} for target_ids, previous_ids in nodes.read_groups())
    nodes.send_signal(2, signal.SIGKILL)
    nodes.members.remove(2)
    time.sleep(3)
    commands = [] if IS_REBUILD else [start_replacement(nodes, 2)]
    try:
        if not wait_until(nodes.is_moving, 90, .005):
            raise SetupError("No move has started")
        group_id, (target_ids, previous_ids) = [group for group in enumerate(nodes.read_groups()) if group[1][1]][-1]
        second_node, observer = min(set(target_ids) - set(previous_ids)), min(set(target_ids) & set(previous_ids))
        initial_count = count_configurations(nodes, observer, group_id)
        if not wait_until(lambda: not uses_nodes([2]) if IS_CONTROL else count_configurations(nodes, observer, group_id) > initial_count, 90, .002):
            raise SetupError("The move has not advanced")
        nodes.send_signal(second_node, signal.SIGKILL)
        nodes.members = [node for node in nodes.members if node != second_node]
        print(f"Killed node {second_node}. (target, previous) members of each group:", nodes.read_groups(), flush=True)
        if not IS_REBUILD:
            commands[0].kill()
            commands.append(start_replacement(nodes, second_node))
        if MODE == "return":
            time.sleep(REBUILD_DELAY_SECONDS + 4)
            nodes.start_node(second_node)
            nodes.members.append(second_node)
            wait_until(lambda: nodes.is_live(second_node), 90)
        lost_ids = [2] if MODE == "return" else [2, second_node]
        is_rebuilt = wait_until(lambda: not uses_nodes(lost_ids), TIMEOUT_SECONDS)
        print(f"Expected: no group uses a node in {lost_ids} within {TIMEOUT_SECONDS} s. Got:", nodes.read_groups())
        print(nodes.start_command("status").communicate()[0].partition("Observed lag")[0])
        if MODE == "return":
            time.sleep(5)
            nodes.send_signal(observer, signal.SIGKILL)
            nodes.members.remove(observer)
            is_available = wait_until(lambda: nodes.read_status()["available"], 15)
            print(f"Expected: available after the kill of node {observer}. Got:", is_available, nodes.read_status().get("unavailable_reason"))
            return is_rebuilt and is_available
        return is_rebuilt
    finally:
        for command in commands:
            command.kill()
            print("node replace:", command.communicate()[0][-500:])


with tempfile.TemporaryDirectory() as parent_directory:
    directory, nodes, exit_status = pathlib.Path(parent_directory, "cluster"), None, 2
    # With one partition, no group of five nodes starts with both lost nodes as members, so each keeps its quorum.
    node_count = {"replace": 3, "return": 4, "rebuild": 5}[MODE]
    settings = [*(["cluster.partitions=1", f"replication.rebuild-delay={REBUILD_DELAY_SECONDS}s"] if IS_REBUILD else ["cluster.partitions=5"]), "node.threads=2", f"replication.mark-directory={parent_directory}"]
    try:
        subprocess.run([LISTGUARD, "cluster", "start", "--directory", directory, "--base-port", str(BASE_PORT), "--store-nodes", "1", "--gateways", "0", "--index-nodes", str(node_count),
                        *(f"--set={setting}" for setting in settings)], check=True, stdout=subprocess.DEVNULL)
        nodes = Nodes(directory, node_count)
        exit_status = 0 if check_cluster(nodes) else 1
    except Exception:
        traceback.print_exc()
    finally:
        if nodes:
            nodes.kill_all()
        subprocess.run([LISTGUARD, "cluster", "stop", "--directory", directory], stdout=subprocess.DEVNULL)
print(["PASS", "FAIL", "SETUP FAILED"][exit_status])
sys.exit(exit_status)
