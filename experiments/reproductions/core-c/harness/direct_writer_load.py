#!/usr/bin/env python3
"""Records client calls and direct writes on merged and imported subtrees under faults, and checks the record.

Usage: LISTGUARD=... BASE_PORT=N direct_writer_load.py OUTPUT_DIRECTORY. The variables are listed in README.md.
Direct writes keep out of the windows that the known issues K1, K3, core-b 5 and simulation 2 describe.
"""
import hashlib, itertools, json, os, pathlib, random, signal, subprocess, sys, threading, time, traceback

HARNESS_DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HARNESS_DIRECTORY.parent))
from library.bridge import Bridge
from check_record import apply_mutation, check_directory, is_under
from cluster_parameters import LAG_SECONDS, Cluster, map_concurrently, wait_until

OUTPUT_DIRECTORY, BASE_PORT, LISTGUARD = pathlib.Path(sys.argv[1]).resolve(), int(os.environ["BASE_PORT"]), os.environ["LISTGUARD"]
DURATION_SECONDS, WORKER_COUNT = int(os.environ.get("DURATION_SECONDS", 150)), int(os.environ.get("WORKERS", 30))
FAULTS = [kind for kind in os.environ.get("FAULTS", "kill,pause,partition,stop,one-way-partition,kill-pair,total-partition,kill-all").split(",") if kind]
READ_PAUSE_SECONDS, MAX_TIMELY_REPLY_SECONDS = float(os.environ.get("READ_PAUSE_SECONDS", 2)), 5.5
sequence_numbers = itertools.count()


def record_call(bridge, *call):
    start_time = time.time()
    status, *results = bridge.send_call(*call)
    return {"call": call, "start": start_time, "end": time.time(), "status": status, "results": results}


class Subtree:
    def __init__(self, cluster, bridge):
        self.cluster, self.bridge, self.root = cluster, bridge, f"/load/t{next(sequence_numbers)}"
        self.tree, self.mutations, self.reads, self.is_finished, self.was_imported = {}, [], [], False, random.random() < .35
        # unmoved_paths has the files and directories of the producer that no client has renamed or replaced.
        self.unmoved_paths, self.reserved_paths, self.vacated_paths = set(), set(), []

    def add_event(self, event):
        self.mutations.append(event)
        if event["status"] == "OK":
            self.tree = apply_mutation(self.tree, event, LAG_SECONDS)
        return event["status"] == "OK"

    def write_directly(self, operation, path):
        start_time, body = time.time(), os.urandom(8)
        if operation == "direct_delete":
            self.cluster.store.require_success("DELETE", path[1:])
        else:
            self.cluster.store.put_object(path[1:], body)
        self.add_event({"call": (operation, path), "start": start_time, "end": time.time(), "status": "OK", "etag": hashlib.md5(body).hexdigest()})

    def seed_files(self):
        for name in ["keep", "out/keep", *(f"{directory}/f{index}" for directory in ("a", "a/s", "a/s/t", "b", "b/s", "c", "d") for index in range(random.randint(1, 4)))]:
            self.write_directly("seed", f"{self.root}/{name}")
        if random.random() < .4:
            self.cluster.store.put_object(self.root[1:] + "/a/s/", b"")
        self.unmoved_paths = set(self.tree)
        if self.was_imported:
            wait_until(lambda: self.bridge.send_call("import", self.root)[0] == "OK", 2 * LAG_SECONDS, 3)
        time.sleep(LAG_SECONDS + 2)
        if self.was_imported:
            wait_until(self.is_idle, 3 * LAG_SECONDS + 30, 2)

    def is_idle(self):
        return self.bridge.send_call("get_backlog", self.root)[:2] == ["OK", "0"]

    def is_free(self, path):
        return not any(is_under(reserved, path) for reserved in self.reserved_paths) and not (path in self.tree and self.tree[path].is_later_write)

    def choose_call(self):
        paths = [path for path, node in self.tree.items() if path != self.root and not path.endswith(("/keep", "/out")) and node.required_time < time.time() and self.is_free(path)]
        directories = [path for path, node in self.tree.items() if node.etags is None and not node.is_later_write]
        target = f"{random.choice(directories)}/n{next(sequence_numbers)}"
        reusable = [path for path in self.vacated_paths if path not in self.tree and path.rpartition("/")[0] in directories and self.is_free(path)]
        target = random.choice(reusable) if reusable and random.random() < .4 else target
        kind = random.choices(["put", "mkdir", "rename", "delete", "swap", "overwrite", "import"], [2, 1, 8, 4, 1, 1, .3])[0]
        if kind == "import":
            return "import", random.choice(directories)
        if kind == "mkdir":
            return "mkdir", target
        if kind == "put" or not paths:
            return "put", target, os.urandom(6).hex(), 1, ""
        source, other = random.choice(paths), random.choice(paths)
        if kind == "rename" and not is_under(target, source):
            return "rename", source, target
        if kind == "swap" and not is_under(source, other) and not is_under(other, source):
            return "batch", source, self.root + "/swap", other, source, self.root + "/swap", other
        if kind == "overwrite" and self.tree[source].etags:
            return "put", source, os.urandom(6).hex(), 1, ""
        if kind == "delete":
            return random.choice([("delete", source, "RECURSIVE"), ("delete_object", source)][:2 if self.tree[source].etags else 1])

    def run_step(self, call):
        """Sends call, with direct writes before and after it. Returns False if its outcome is unknown."""
        operation, source = call[:2]
        is_removal = operation in ("rename", "delete", "delete_object")
        exposed = [path for path in self.unmoved_paths if is_removal and is_under(path, source)]
        files, directories = [path for path in exposed if self.tree[path].etags], [path for path in exposed if not self.tree[path].etags]
        if directories and not self.was_imported and random.random() < .5:
            self.write_directly("direct_create", f"{random.choice(directories)}/new{next(sequence_numbers)}")
        overwritten = files.pop() if files and operation == "rename" and random.random() < .25 else None
        if overwritten:
            self.write_directly("direct_overwrite", overwritten)
            self.reserved_paths.add(overwritten)
        event = record_call(self.bridge, *call)
        if operation == "put":
            event["etag"] = hashlib.md5(call[2].encode()).hexdigest()
        while overwritten and event["status"] in ("UNAVAILABLE", "OVERLOADED", "STORE_UNAVAILABLE"):
            event = record_call(self.bridge, *call)
        self.was_imported |= operation == "import"
        if not self.add_event(event):
            return event["status"] != "UNKNOWN"
        for path in call[1:] if operation != "import" else ():
            self.unmoved_paths = {other for other in self.unmoved_paths if not is_under(other, str(path))}
        if is_removal:
            self.vacated_paths.append(source)
        is_timely = event["end"] - event["start"] < MAX_TIMELY_REPLY_SECONDS
        if files and is_timely and (operation == "rename" or not self.was_imported) and random.random() < .6:
            time.sleep(random.choice([0, 0, .5 * LAG_SECONDS, LAG_SECONDS]))
            for path in random.sample(files, random.randint(1, len(files))):
                self.write_directly("direct_delete" if operation == "rename" and path == source and random.random() < .4 else "direct_reuse", path)
                self.reserved_paths.add(path)
        return True

    def read_listing(self, page_size, pause_seconds):
        event = record_call(self.bridge, "list_page", self.root, "recursive", page_size, "")
        event.update(call=("list", page_size), entries=[], page_count=1)
        results = event.pop("results")
        while event["status"] == "OK":
            event["entries"] += zip(results[1::2], results[2::2])
            if not results[0]:
                break
            time.sleep(pause_seconds)
            event["page_count"] += 1
            event["status"], *results = self.bridge.send_call("list_page", self.root, "recursive", page_size, results[0])
        return event

    def run_reader(self, is_paged):
        while not self.is_finished:
            if is_paged:
                self.reads.append(self.read_listing(3, READ_PAUSE_SECONDS))
            else:
                self.reads.append(self.read_listing(1000, 0))
                paths = [path for path, node in self.tree.items() if node.etags and len(node.etags) == 1 and not node.is_later_write]
                self.reads.append(record_call(self.bridge, "node_get", random.choice(paths)))
            time.sleep(READ_PAUSE_SECONDS)

    def run_mutations(self, deadline):
        self.seed_files()
        self.readers = [threading.Thread(target=self.run_reader, args=(is_paged,), daemon=True) for is_paged in (False, True)]
        for reader in self.readers:
            reader.start()
        for _ in range(12):
            if time.time() > deadline or ((call := self.choose_call()) and not self.run_step(call)):
                break
            time.sleep(max(0, min(deadline - time.time(), random.choice([0, 0, 0, .1, .3, .3, 1.2, 2.5]) * min(LAG_SECONDS, 30))))
        time.sleep(max(0, min(deadline - time.time(), 4 * LAG_SECONDS)))

    def write_record(self, deadline):
        is_idle = wait_until(self.is_idle, deadline - time.time(), 3)
        self.is_finished = True
        while (final := self.read_listing(1000, 0))["status"] != "OK":
            time.sleep(1)
        final["reads"] = {path: self.bridge.send_call("node_get", path) for path in (f"{self.root}/{key}" for key, etag in final["entries"] if etag)}
        truth = self.bridge.require_call("list_truth", self.root[1:] + "/")
        final.update(bucket=list(zip(truth[::2], truth[1::2])), is_idle=is_idle, backlog=self.bridge.send_call("get_backlog", self.root))
        record = dict(root=self.root, lag_seconds=LAG_SECONDS, was_imported=self.was_imported, mutations=self.mutations, reads=list(self.reads), final=final)
        (OUTPUT_DIRECTORY / f"subtree-{self.root.rpartition('/')[2]}.json").write_text(json.dumps(record))


def inject_fault(cluster, bridge, proxy, kind):
    def block_links(links):
        print(json.dumps(links), file=proxy.stdin, flush=True)

    nodes = random.sample(range(3), 3 if kind.endswith("-all") or kind == "total-partition" else 2 if kind.endswith("-pair") else 1)
    process_ids = [int((cluster.directory / f"index-{node}" / "pid").read_text().split()[0]) for node in nodes]
    signal_number = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}.get(kind.split("-")[0])
    rates = ["error-rate", "throttle-rate", "lost-reply-rate"] if kind == "store-errors" else []
    for process_id in process_ids if signal_number else ():
        os.kill(process_id, signal_number)
    if kind.endswith("partition"):
        block_links([[sender, receiver] for sender in range(3) for receiver in range(3) if receiver in nodes or (sender in nodes and kind == "partition")])
    if rates:
        bridge.require_call("configure", *(f"{rate}=0.03" for rate in rates))
    time.sleep(.3)
    fault = dict(kind=kind, nodes=nodes, start=time.time(), nodes_without_quorum=[0, 1, 2] if len(nodes) > 1 else nodes if kind == "partition" else [])
    time.sleep(random.uniform(2, 6 if len(nodes) > 1 else 12))
    fault["end"] = time.time()
    block_links([])
    if rates:
        bridge.require_call("configure", *(f"{rate}=0" for rate in rates))
    if signal_number == signal.SIGSTOP:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    elif signal_number:
        cluster.require_command("cluster", "start", "--directory", str(cluster.directory))
    print(f"{fault['start'] % 10000:.1f} to {time.time() % 10000:.1f} {kind} {nodes}", flush=True)
    return fault


def run_load(cluster, proxy):
    bridge, subtrees, probes, faults = Bridge(cluster, timeout_seconds=int(os.environ.get("CLIENT_TIMEOUT_SECONDS", 9))), [], [], []
    # The parent of the subtrees must be merged, and a new cluster makes no fallback copy in its first lag bound.
    cluster.store.put_object("load/keep")
    bridge.require_call("mkdir", "/probes")
    time.sleep(5)
    deadline = time.time() + DURATION_SECONDS

    def run_worker():
        while time.time() < deadline - 2 * LAG_SECONDS:
            time.sleep(random.uniform(0, 10))
            subtree = Subtree(cluster, bridge)
            try:
                subtree.run_mutations(deadline)
                subtrees.append(subtree)
            except Exception:
                traceback.print_exc()
            subtree.is_finished = time.time() < deadline - LAG_SECONDS

    def run_probes(node):
        while time.time() < deadline:
            name = f"p{next(sequence_numbers)}/"
            probes.append({**record_call(bridge, "probe", "/probes/" + name[:-1], node), "node": node, "name": name})
            time.sleep(.7)

    threads = [threading.Thread(target=run_worker, daemon=True) for _ in range(WORKER_COUNT)] + [threading.Thread(target=run_probes, args=(node,), daemon=True) for node in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(float(os.environ.get("FAULT_DELAY_SECONDS", LAG_SECONDS + 5)))
    # Faults continue while the reconciler works on the last mutations.
    for kind in itertools.cycle(random.sample(FAULTS, len(FAULTS))):
        time.sleep(random.uniform(6, 14))
        if time.time() > deadline + 2 * LAG_SECONDS:
            break
        faults.append(inject_fault(cluster, bridge, proxy, kind))
    for thread in threads:
        thread.join()
    convergence_deadline = deadline + float(os.environ.get("CONVERGENCE_SECONDS", 16 * LAG_SECONDS + 120))
    wait_until(lambda: bridge.send_call("get_backlog", "/load")[:2] == ["OK", "0"], convergence_deadline - time.time(), 3)
    print(f"Backlog {time.time() - deadline:.0f} s after the load:", bridge.send_call("get_backlog", "/load")[:3], flush=True)
    map_concurrently(lambda subtree: subtree.write_record(convergence_deadline), subtrees, 12)
    summary = dict(faults=faults, probes=probes, probe_names=bridge.require_call("list", "/probes", 1000)[::2], staging_keys=bridge.require_call("list_truth", ".listguard/staging/")[::2])
    (OUTPUT_DIRECTORY / "summary.json").write_text(json.dumps(summary))
    print(cluster.run_command("status").stdout)


def run_cluster():
    OUTPUT_DIRECTORY.mkdir(parents=True)
    directory = OUTPUT_DIRECTORY / "cluster"
    proxy = subprocess.Popen([sys.executable, HARNESS_DIRECTORY / "link_proxy.py"], stdin=subprocess.PIPE, text=True)
    settings = ["cluster.partitions=3", "node.threads=2", "simulator.log-requests=true", *(["store.longest-request=3s"] if LAG_SECONDS < 90 else []), *os.environ.get("SETTINGS", "").split()]
    for sender in range(3):
        ports = [BASE_PORT + (3 * sender + 1 if receiver == sender else 180 + 3 * sender + receiver) for receiver in range(3)]
        settings.append(f"index-{sender}:cluster.peers=" + ",".join(f"{receiver}=127.0.0.1:{port}" for receiver, port in enumerate(ports)))
    try:
        subprocess.run([LISTGUARD, "cluster", "start", "--directory", directory, "--base-port", str(BASE_PORT), "--max-lag", f"{LAG_SECONDS}s", "--store-nodes", "1",
                        *(f"--set={setting}" for setting in settings)], check=True)
        run_load(Cluster(directory), proxy)
    finally:
        subprocess.run([LISTGUARD, "cluster", "stop", "--directory", directory])
        proxy.stdin.close()


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    run_cluster()
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(check_directory(OUTPUT_DIRECTORY))
