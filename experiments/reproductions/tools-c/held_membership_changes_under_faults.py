#!/usr/bin/env python3
"""Runs membership changes with faults under a put, delete and list load, and checks every listing against the acknowledged calls.

Usage: held_membership_changes_under_faults.py SEED STEP...   A step is CHANGE or CHANGE:FAULT.
Changes: add, remove, replace, replace_dead, rebuild, wipe. Faults: kill, pause, kill_all, reboot, upgrade (starts with $PREVIOUS_LISTGUARD).
"""
import itertools, os, random, shutil, signal, subprocess, sys, threading, time
import library.replication as replication_support
from library.replication import print_step, require_setup, run_case, wait_until

generator, steps = random.Random(int(sys.argv[1])), sys.argv[2:]
violations, stop_event, call_counter = [], threading.Event(), itertools.count()


def run_writer(cluster, prefix):
    present, uncertain = set(), set()
    for index in itertools.count():
        stopping = stop_event.wait(0.1)
        if not stopping:
            deleting = present and random.random() < 0.3
            key = random.choice(sorted(present)) if deleting else f"{prefix}{index}"
            headers = {} if deleting else {"x-amz-meta-padding": os.urandom(900).hex()}
            succeeded = cluster.send_request("DELETE" if deleting else "PUT", key, b"" if deleting else b"content", headers)[0] in (200, 204)
            present.discard(key)
            if not succeeded:
                uncertain.add(key)
            elif not deleting:
                present.add(key)
            next(call_counter)
        if stopping or index % 10 == 0:
            listed = cluster.list_objects(prefix)
            if (listed is None and stopping) or (listed is not None and set(listed) - uncertain != present):
                violations.append(f"{prefix}: {listed and sorted((set(listed) - uncertain) ^ present)}")
                print_step(f"VIOLATION {violations[-1]}")
                return
        if stopping:
            return


def check_changes(cluster):
    if any(step.endswith(":upgrade") for step in steps):
        replication_support.LISTGUARD = os.environ["PREVIOUS_LISTGUARD"]
    cluster.start_cluster(3, {"replication.log-size": "2MiB", "cluster.partitions": 3, "node.threads": 2, "replication.election-timeout": "1500ms",
                              "replication.rebuild-delay": "30s", "replication.snapshot-rate": "1MiB"})
    members = [0, 1, 2]
    writers = [threading.Thread(target=run_writer, args=(cluster, f"writer-{index}/"), daemon=True) for index in range(4)]
    for writer in writers:
        writer.start()

    def update_endpoints():
        cluster.environment["LISTGUARD_ENDPOINTS"] = ",".join(cluster.get_setting(node_id, "node.client-address") for node_id in members)

    def inject_fault(fault):
        running = [node_id for node_id in cluster.pids if cluster.is_node_running(node_id)]
        targets = running if fault in ("kill_all", "upgrade") else [generator.choice(running)]
        print_step(f"{fault} {targets}")
        for node_id in targets:
            cluster.signal_node(node_id, signal.SIGSTOP if fault == "pause" else signal.SIGTERM if fault == "upgrade" else signal.SIGKILL)
        if fault == "pause":
            time.sleep(generator.uniform(5, 12))
            return cluster.signal_node(targets[0], signal.SIGCONT)
        for node_id in targets:
            cluster.stop_node(node_id, signal.SIGTERM)
        if fault == "upgrade":
            replication_support.LISTGUARD = os.environ["LISTGUARD"]
        if fault == "reboot":
            cluster.delete_mark(targets[0])
        for node_id in targets:
            cluster.start_node(node_id)

    def delete_mark(node_id):
        marks = [mark for mark in cluster.mark_directory.iterdir() if mark.name.endswith(f"-{node_id}") or f"-{node_id}." in mark.name]
        require_setup(marks, f"no mark of node {node_id} in {list(cluster.mark_directory.iterdir())}")[0].unlink()

    cluster.delete_mark = delete_mark
    for step in steps:
        change, _, fault = step.partition(":")
        old_id, arguments = generator.choice(members), None
        if change in ("add", "replace", "replace_dead"):
            new_id, address = cluster.configure_node()
            cluster.start_node(new_id)
            time.sleep(generator.choice([0, 8]))
            members.append(new_id)
            arguments = ["add", new_id, address] if change == "add" else ["replace", old_id, new_id, address]
        elif change == "remove":
            arguments = ["remove", old_id]
        if change in ("replace_dead", "rebuild", "wipe"):
            cluster.stop_node(old_id)
        print_step(f"{step}: {arguments or old_id}, members {members}")
        if change == "rebuild":
            time.sleep(31)
        if change == "wipe":
            shutil.rmtree(cluster.get_node_directory(old_id) / "data")
            cluster.start_node(old_id)
        if arguments:
            command = subprocess.Popen([replication_support.LISTGUARD, "node", *map(str, arguments)], env=cluster.environment, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
            for line in command.stderr:
                if "groups: []" not in line:
                    break
            time.sleep(generator.uniform(0, 1))
            command.kill()
        if fault:
            inject_fault(fault)
        if change == "rebuild":
            time.sleep(10)
            cluster.start_node(old_id)
        if arguments:
            for _ in range(4):
                result = cluster.run_command("node", *arguments, timeout=90)
                print_step(f"exit {result.returncode} {result.stderr[-200:]!r}")
                if result.returncode in (0, 124):
                    break
            if result.returncode != 0:
                print_step(cluster.run_command("status").stdout)
                return False
            if change != "add":
                members.remove(old_id)
                cluster.stop_node(old_id)
        update_endpoints()
        if not cluster.wait_until_healthy(90):
            print_step(cluster.run_command("status").stdout)
            return False
        print_step(f"healthy after {next(call_counter)} calls")
    stop_event.set()
    for writer in writers:
        writer.join()
    return not violations


run_case(check_changes)
