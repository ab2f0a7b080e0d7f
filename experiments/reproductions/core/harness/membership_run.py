#!/usr/bin/env python3
"""Runs single-writer workloads under faults during membership changes and rebuilds, and checks each listing against the set of possible states."""
import asyncio, collections, contextlib, pathlib, hashlib, json, os, random, re, shutil, signal, subprocess, threading, time
from urllib.parse import quote
from library.replication import BASE_PORT, LISTGUARD, print_step, run_case, wait_until

SEED, DURATION, NODE_COUNT = (int(os.environ.get(name, default)) for name, default in [("SEED", 1), ("DURATION", 600), ("NODE_COUNT", 4)])
FAULTS = os.environ.get("FAULTS", "kill,isolate,isolate,one-way,partial,split,empty-disk,old-disk,reboot,reboot-all").split(",")
counts, violations, stopping = collections.Counter(), [], threading.Event()


def report_violation(text):
    violations.append(text)
    print_step("VIOLATION " + text[:1500])


def apply_operation(state, operation):
    files = dict(state)
    kind, key, argument = operation
    if kind == "put":
        files[key] = argument
    elif key in files:
        etag = files.pop(key)
        if kind == "rename":
            files[argument] = etag
    return frozenset(files.items())


def run_worker(cluster, worker_id, states_by_prefix, history):
    """After an unknown outcome a prefix gets no more mutations, so it has at most two possible states."""
    generator, generation = random.Random(SEED * 100 + worker_id), 0
    while not stopping.is_set():
        prefix = f"w{worker_id}/g{generation}/"
        state = states_by_prefix.setdefault(prefix, [frozenset()])[0]
        keys, new_key, body = sorted(dict(state)), prefix + f"f{generator.randrange(40)}", os.urandom(8)
        kind = generator.choice(["put", "put", "rename", "delete"]) if len(keys) > 1 and new_key not in keys else "put"
        if kind == "put":
            operation = (kind, new_key, hashlib.md5(body).hexdigest())
            status, reply = cluster.send_request("PUT", new_key, body, {"x-amz-meta-padding": os.urandom(900).hex()})
        elif kind == "rename":
            operation = (kind, generator.choice(keys), new_key)
            status, reply = cluster.send_request("PUT", new_key, headers={"x-amz-rename-source": quote("data/" + operation[1])}, query={"renameObject": ""})
        else:
            operation = (kind, generator.choice(keys), None)
            status, reply = cluster.send_request("DELETE", operation[1])
        history.write(json.dumps([time.time(), operation, status]).encode() + b"\n")
        counts[f"{kind} {status}"] += 1
        if 400 <= status < 500:
            report_violation(f"{operation} returned {status} {reply}")
        states_by_prefix[prefix] = [apply_operation(state, operation)] + ([] if 200 <= status < 300 else [state])
        if generator.random() < 0.5:
            check_prefix(cluster, generator.choice([prefix, f"w{worker_id}/g{generator.randint(0, generation)}/"]), states_by_prefix, history)
        generation += len(states_by_prefix[prefix]) > 1 or generator.random() < 0.02
        time.sleep(0.08)


def check_prefix(cluster, prefix, states_by_prefix, history):
    listing = cluster.list_objects(prefix)
    counts["list failed" if listing is None else "list 200"] += 1
    history.write(json.dumps([time.time(), ["list", prefix], listing]).encode() + b"\n")
    if listing is not None:
        got, states = frozenset(item for item in listing.items() if not item[0].endswith("/")), states_by_prefix[prefix]
        if got not in states:
            report_violation(f"{prefix}: missing {sorted(states[0] - got)}, unexpected {sorted(got - states[0])}")
        if got not in states[1:]:
            states_by_prefix[prefix] = [got]
    return listing is not None


class ProxyNetwork:
    """One proxy in front of each peer port. The sender of a connection is the node whose process owns its socket."""

    def __init__(self, cluster):
        self.cluster, self.is_blocked, self.loop = cluster, lambda sender, receiver: False, asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def find_sender(self, port):
        rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:]]
        with contextlib.suppress(OSError):
            rows += [line.split() for line in pathlib.Path("/proc/net/tcp6").read_text().splitlines()[1:]]
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
        pids = {int(path.parent.name[6:]): int(path.read_text().split()[0]) for path in self.cluster.directory.glob("index-*/pid")}
        for node_id, pid in {**pids, **self.cluster.pids}.items():
            with contextlib.suppress(OSError):
                for name in os.listdir(f"/proc/{pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(f"/proc/{pid}/fd/{name}") in sockets:
                            return node_id

    async def copy_bytes(self, reader, writer, sender, receiver):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 18):
                while sender != receiver and self.is_blocked(sender, receiver):
                    await asyncio.sleep(.05)
                writer.write(data)
                await writer.drain()

    def start_proxy(self, receiver, target_port):
        async def handle_connection(reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
                sender = await asyncio.to_thread(self.find_sender, writer.get_extra_info("peername")[1])
                await asyncio.gather(self.copy_bytes(reader, target_writer, sender, receiver), self.copy_bytes(target_reader, writer, receiver, sender))
        asyncio.run_coroutine_threadsafe(asyncio.start_server(handle_connection, "127.0.0.1", BASE_PORT + 200 + receiver), self.loop).result()
        return f"127.0.0.1:{BASE_PORT + 200 + receiver}"


def inject_fault(cluster, network, generator, kind, must_serve):
    node_id, other_id = generator.sample(sorted(cluster.pids), 2)
    data_directory = cluster.get_node_directory(node_id) / "data"
    old_directory = data_directory.with_name("old-data")
    print_step(f"  {kind}: node {node_id}, other node {other_id}")
    counts["fault " + kind] += 1
    predicates = {"isolate": lambda *link: node_id in link, "one-way": lambda sender, receiver: receiver == node_id,
                  "partial": lambda *link: set(link) == {node_id, other_id}, "split": lambda *link: len(set(link) & {node_id, other_id}) == 1}
    stopped_ids = [] if kind in predicates else sorted(cluster.pids) if kind == "reboot-all" else [node_id]
    network.is_blocked = predicates.get(kind, network.is_blocked)
    for stopped_id in stopped_ids:
        cluster.signal_node(stopped_id, signal.SIGKILL)
    for stopped_id in stopped_ids:
        cluster.stop_node(stopped_id)
        if kind.startswith("reboot"):
            for mark in cluster.mark_directory.glob(f"*-{stopped_id}.mark"):
                mark.unlink()
    if stopped_ids and not old_directory.exists():
        shutil.copytree(data_directory, old_directory)
    elif kind == "old-disk":
        shutil.rmtree(data_directory)
        old_directory.rename(data_directory)
    if kind == "empty-disk":
        shutil.rmtree(data_directory)
    time.sleep(generator.uniform(1, 14) if kind in predicates else generator.uniform(0, 3))
    if must_serve and kind in ("kill", "isolate", "reboot") and not wait_until(lambda: cluster.get_status()["available"], 60):
        report_violation(f"unavailable for 60 s with only node {node_id} down: " + cluster.run_command("status").stdout)
    network.is_blocked = lambda sender, receiver: False
    for stopped_id in stopped_ids:
        cluster.start_node(stopped_id)


def run_change(cluster, network, generator, change, kind):
    node_id = generator.choice(sorted(cluster.pids))
    print_step(f"{change}: node {node_id} of {sorted(cluster.pids)}")
    counts["change " + change] += 1
    observer_id = generator.choice(sorted(set(cluster.pids) - {node_id}))
    count_versions = lambda: cluster.read_log(observer_id).count("Adopted topology")
    target_count = count_versions() + generator.randint(1, 3)
    if change == "replace":
        new_id, address = cluster.configure_node()
        arguments = ["node", "replace", str(node_id), str(new_id), network.start_proxy(new_id, int(address.split(":")[1]))]
        cluster.start_node(new_id)
        wait_until(lambda: (cluster.get_node_directory(new_id) / "data" / "topology").exists(), 60)
        cluster.environment["LISTGUARD_ENDPOINTS"] = ",".join(cluster.get_setting(member_id, "node.client-address") for member_id in cluster.pids)
        command = subprocess.Popen([LISTGUARD, *arguments], env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    else:
        cluster.stop_node(node_id)
    wait_until(lambda: count_versions() >= target_count, 25, .05)
    time.sleep(generator.random() ** 2 * 1.5)
    inject_fault(cluster, network, generator, kind, change == "replace")
    if change == "replace":
        command.kill()
        if not wait_until(lambda: cluster.run_command(*arguments, timeout=60).returncode == 0, 150):
            report_violation("node replace has not ended 150 s after the fault: " + cluster.run_command("status").stdout)
        else:
            cluster.stop_node(node_id)
    else:
        time.sleep(generator.uniform(0, 8))
        cluster.start_node(node_id)


def check_cluster(cluster):
    network = ProxyNetwork(cluster)
    peers = ",".join(f"{node_id}={network.start_proxy(node_id, BASE_PORT + 3 * node_id + 1)}" for node_id in range(NODE_COUNT))
    cluster.start_cluster(NODE_COUNT, {"replication.log-size": "1MiB", "replication.rebuild-delay": "8s", "cluster.partitions": 6, "node.threads": 2, "cluster.peers": peers})
    print_step(f"Cluster in {cluster.root}")
    generator, states_by_prefix, history = random.Random(SEED), {}, open(cluster.root / "history.jsonl", "ab", buffering=0)
    workers = [threading.Thread(target=run_worker, args=(cluster, worker_id, states_by_prefix, history), daemon=True) for worker_id in range(5)]
    for worker in workers:
        worker.start()
    deadline, pending_faults = time.monotonic() + DURATION, []
    time.sleep(10)
    while time.monotonic() < deadline and not violations:
        pending_faults = pending_faults or generator.sample(FAULTS, len(FAULTS))
        kind = pending_faults.pop()
        run_change(cluster, network, generator, generator.choice(["replace", "replace", "rebuild"]), kind)
        if not cluster.wait_until_healthy(120):
            report_violation(f"not healthy 120 s after {kind}: " + cluster.run_command("status").stdout)
            for node_id in cluster.pids:
                cluster.signal_node(node_id, signal.SIGQUIT)
        for node_id in cluster.pids:
            if not cluster.is_node_running(node_id):
                report_violation(f"node {node_id} exited: {cluster.read_log(node_id)[-1200:]}")
        time.sleep(generator.uniform(0, 4))
    stopping.set()
    for worker in workers:
        worker.join()
    for prefix in [] if violations else list(states_by_prefix):
        if not wait_until(lambda: check_prefix(cluster, prefix, states_by_prefix, history), 30):
            report_violation(f"{prefix} cannot be listed")
    print_step(f"{dict(sorted(counts.items()))}; {len(violations)} violations")
    return not violations


run_case(check_cluster)
