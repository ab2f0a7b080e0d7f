#!/usr/bin/env python3
"""Runs history/Load.java while nodes are added, removed, replaced and rebuilt, with one fault during each change.

Usage: LISTGUARD=... BASE_PORT=N membership_load.py OUTPUT_DIRECTORY. Uses ports N to N+229. README.md lists the variables.
"""
import itertools, json, os, pathlib, random, shutil, signal, subprocess, sys, time, traceback

HARNESS_DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HARNESS_DIRECTORY.parent))
from cluster_nodes import BASE_PORT, LISTGUARD, Nodes
from cluster_parameters import wait_until

OUTPUT_DIRECTORY, DURATION_SECONDS = pathlib.Path(sys.argv[1]).resolve(), int(os.environ.get("DURATION_SECONDS", 420))
FAULTS = os.environ.get("FAULTS", "kill,pause,partition,kill-pair,kill-all,reboot,reboot-all,empty-disk,old-disk,full-disk,one-way-partition,split-partition,stop").split(",")
SINGLE_NODE_FAULTS, RECOVERY_SECONDS, violations = {"kill", "pause", "partition", "stop", "reboot", "empty-disk", "old-disk", "full-disk"}, 150, []
commands = []


def log_event(*fields):
    print(time.strftime("%H:%M:%S"), *fields, flush=True)


def report_violation(nodes, text):
    violations.append(text)
    log_event("VIOLATION:", text, nodes.read_groups(), "\n" + nodes.start_command("status").communicate()[0])


def accepts_writes(nodes):
    try:
        return all(nodes.cluster.gateway.send_request("PUT", f"probes/{os.urandom(4).hex()}/", timeout=12).status == 200 for _ in range(6))
    except OSError:
        return False


def inject_fault(nodes, proxy, kind, running_ids, has_down_node):
    moves = [set(target_ids) | set(previous_ids) for target_ids, previous_ids in nodes.read_groups() if previous_ids]
    candidates = [node for node in (random.choice(moves) if moves else running_ids) if node in running_ids]
    selected = running_ids if kind.endswith("-all") else random.sample(candidates, 2 if kind in ("kill-pair", "split-partition") else 1)
    log_event("fault", kind, selected, nodes.read_groups())
    if kind.endswith("partition"):
        links = [[sender, receiver] for sender in running_ids for receiver in selected if sender not in selected]
        print(json.dumps(links + ([] if kind == "one-way-partition" else [link[::-1] for link in links])), file=proxy.stdin, flush=True)
    for node in () if kind.endswith("partition") else selected:
        if kind == "full-disk":
            nodes.limit_file_size(node)
        else:
            nodes.send_signal(node, {"pause": signal.SIGSTOP, "stop": signal.SIGTERM}.get(kind, signal.SIGKILL))
    # With a second node down, a group may have no quorum.
    if kind in SINGLE_NODE_FAULTS and not has_down_node and not wait_until(lambda: accepts_writes(nodes), 45):
        report_violation(nodes, f"no write succeeded for 45 s during {kind} of node {selected}")
    time.sleep(random.choice([0, 1, 3, 6, 14]))
    print("[]", file=proxy.stdin, flush=True)
    for node in selected:
        if kind in ("pause", "full-disk"):
            nodes.send_signal(node, signal.SIGCONT if kind == "pause" else signal.SIGKILL)
        if kind.startswith("reboot"):
            nodes.delete_mark(node)
        if kind in ("empty-disk", "old-disk"):
            nodes.empty_disk(node)
        if kind == "old-disk" and nodes.get_path(node, "old-data").exists():
            nodes.get_path(node, "old-data").rename(nodes.get_path(node, "data"))
        nodes.start_node(node)


def copy_disk(nodes, node):
    nodes.send_signal(node, signal.SIGSTOP)
    time.sleep(.1)
    shutil.copytree(nodes.get_path(node, "data"), nodes.get_path(node, "old-data"))
    nodes.send_signal(node, signal.SIGCONT)


def run_change(nodes, proxy, kind):
    """Returns whether the change ended with every group healthy."""
    change = random.choice(["add", "replace", "replace-down"] if len(nodes.members) == 3 else ["remove", "remove", "remove-down", "rebuild", "replace"] + ["add"] * (len(nodes.members) < 5))
    if kind in ("reboot", "reboot-all", "empty-disk", "old-disk") and (change == "rebuild" or change.endswith("-down")):
        # A reboot while another node is down is the known issue K21.
        change = "add" if len(nodes.members) == 3 else "remove"
    for node in nodes.members if kind == "old-disk" else ():
        if not nodes.get_path(node, "old-data").exists():
            copy_disk(nodes, node)
    old_node, new_node = None if change == "add" else random.choice(nodes.members), None
    if change.startswith(("add", "replace")):
        nodes.start_node(new_node := nodes.configure_node())
        wait_until(lambda: nodes.is_live(new_node), 60, .3)
    has_down_node = change == "rebuild" or change.endswith("-down")
    if has_down_node:
        nodes.send_signal(old_node, signal.SIGKILL)
    arguments = ["node", change.partition("-")[0], *([] if old_node is None else [old_node]), *([] if new_node is None else [new_node, f"127.0.0.1:{nodes.get_peer_port(new_node)}"])]
    log_event("change", change, "old:", old_node, "new:", new_node, "members:", nodes.members)
    command = None if change == "rebuild" else nodes.start_command(*arguments)
    nodes.members += [] if new_node is None else [new_node]
    wait_until(nodes.is_moving, 40, .01)
    time.sleep(random.choice([0, 0, .1, .3, .6, 1]))
    inject_fault(nodes, proxy, kind, [node for node in nodes.members if node != old_node or not has_down_node], has_down_node)
    if change == "rebuild":
        if not wait_until(lambda: all(old_node not in target_ids + previous_ids for target_ids, previous_ids in nodes.read_groups()), RECOVERY_SECONDS):
            report_violation(nodes, f"node {old_node} was not rebuilt after {kind}")
        if random.random() < .5:
            nodes.empty_disk(old_node)
        nodes.start_node(old_node)
    else:
        commands.append(command)
        for _ in range(3):
            if not wait_until(lambda: command.poll() is not None, RECOVERY_SECONDS, .2):
                command.kill()
                report_violation(nodes, f"{arguments} did not end after {kind}: {command.communicate()[0][-600:]}")
                return False
            if command.returncode == 0:
                break
            log_event("exit status", command.returncode, command.communicate()[0][-300:])
            command = nodes.start_command(*arguments)
        if old_node is not None:
            if any(old_node in target_ids + previous_ids for target_ids, previous_ids in nodes.read_groups()):
                report_violation(nodes, f"{arguments} ended while the old node has replicas")
            nodes.members.remove(old_node)
            nodes.send_signal(old_node, signal.SIGKILL)
    wait_until(lambda: not all(map(nodes.is_running, nodes.members)) or nodes.is_healthy(), RECOVERY_SECONDS)
    for node in [node for node in nodes.members if not nodes.is_running(node)]:
        report_violation(nodes, f"node {node} exited after {kind}: {nodes.get_path(node, f'index-{node}.log').read_text()[-2500:]}")
        return False
    if not wait_until(nodes.is_healthy, 20):
        report_violation(nodes, f"the groups did not recover from {change} with {kind}")
        return False
    return True


def run_load():
    (OUTPUT_DIRECTORY / "marks").mkdir(parents=True)
    directory, nodes, load = OUTPUT_DIRECTORY / "cluster", None, None
    proxy = subprocess.Popen([sys.executable, HARNESS_DIRECTORY / "peer_proxy.py", directory], stdin=subprocess.PIPE, text=True)
    settings = ["cluster.partitions=4", "node.threads=2", "store.longest-request=3s", "index.split-threshold=6", "replication.rebuild-delay=" + os.environ.get("REBUILD_DELAY", "10s"), "replication.log-size=1MiB",
                f"replication.mark-directory={OUTPUT_DIRECTORY}/marks", "cluster.peers=" + ",".join(f"{node}=127.0.0.1:{BASE_PORT + 200 + node}" for node in range(3)), *os.environ.get("SETTINGS", "").split()]
    try:
        subprocess.run([LISTGUARD, "cluster", "start", "--directory", directory, "--base-port", str(BASE_PORT), "--max-lag", "1s", "--store-nodes", "1", "--gateways", "2", *(f"--set={setting}" for setting in settings)], check=True)
        nodes = Nodes(directory, 3, lambda node: BASE_PORT + 200 + node)
        subprocess.run(["javac", "-proc:none", "-cp", nodes.class_path, "-d", OUTPUT_DIRECTORY / "classes", *(HARNESS_DIRECTORY / "history").glob("*.java")], check=True)
        load = subprocess.Popen(["java", "-Xmx900m", "-XX:+UseSerialGC", "-cp", f"{OUTPUT_DIRECTORY}/classes:{nodes.class_path}", "Load", OUTPUT_DIRECTORY],
                                env={"KINDS": "authoritative,merged,marked", "WORKERS": "5", **os.environ, "FAULTS": "", "EXTERNAL_FAULTS": "1", "DURATION_SECONDS": "100000", "LC_ALL": "C.UTF-8"})
        time.sleep(10)
        deadline, is_healthy = time.time() + DURATION_SECONDS, True
        for kind in itertools.cycle(random.sample(FAULTS, len(FAULTS))):
            if time.time() > deadline or nodes.next_id >= 28 or not (is_healthy := run_change(nodes, proxy, kind)):
                break
        if not is_healthy:
            time.sleep(float(os.environ.get("INSPECTION_SECONDS", 0)))
            return 1
        (OUTPUT_DIRECTORY / "endpoints").write_text(nodes.get_endpoints())
        load_status = load.wait()
    finally:
        for process in commands + ([load] if load else []):
            process.kill()
        if nodes:
            nodes.kill_all()
        subprocess.run([LISTGUARD, "cluster", "stop", "--directory", directory])
        proxy.stdin.close()
    check_status = subprocess.run([sys.executable, HARNESS_DIRECTORY / "history" / "check_history.py", OUTPUT_DIRECTORY]).returncode
    return 1 if violations or check_status else load_status


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    sys.exit(run_load())
except Exception:
    traceback.print_exc()
    sys.exit(2)
