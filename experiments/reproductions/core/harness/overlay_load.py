#!/usr/bin/env python3
"""Random calls on adopted subtrees, compared with a sequential model. Usage: overlay_load.py MODE SEED SECONDS."""
import collections, contextlib, hashlib, itertools, os, random, signal, sys, threading, time
from library.bridge import Bridge
from library.scenario import run_scenario, wait_until

MODE, SEED, LOAD_SECONDS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
WORKER_COUNT, LAG_SECONDS = int(os.environ.get("WORKERS", 24)), 2
NAME_SETS = [["a", "b", "c"], ["a", "b"], ["a", "a-1", "a.b", "a0"], ["a", "_temporary", "_SUCCESS"],
             ["a b+c", "%2F&<\r\n", "\U0001F600", "\uFF5E", "\x01?#\\"]]
SEMANTIC_ERRORS = {"NOT_FOUND", "ALREADY_EXISTS", "NOT_A_DIRECTORY", "IS_A_DIRECTORY", "DIRECTORY_NOT_EMPTY", "INVALID_ARGUMENT",
                   "PRECONDITION_FAILED", "PERMISSION_DENIED", "INTERNAL"}
File = collections.namedtuple("File", "text repeat_count label etag")
counts, violations, file_ids = collections.Counter(), [], itertools.count()


def is_under(path, ancestor):
    return path == ancestor or path.startswith(ancestor + "/")


def remove_subtree(tree, root):
    return {path: value for path, value in tree.items() if not is_under(path, root)}


def move_subtree(tree, source, destination):
    return {destination + path[len(source):] if is_under(path, source) else path: value for path, value in remove_subtree(tree, destination).items()}


class Worker:
    """Owns one subtree. self.tree maps each path to a File, or to None for a directory."""

    def __init__(self, cluster, bridge, index):
        self.cluster, self.bridge, self.generator = cluster, bridge, random.Random(SEED * 1000 + index)
        self.root, self.names = f"/w{index}", NAME_SETS[index % len(NAME_SETS)]
        self.tree, self.history, self.is_stopped, self.imports_subtrees = {self.root: None}, [], False, index % 3 == 0
        self.max_pause_seconds = self.generator.choice([1, 4, 12])
        self.populate_directory(self.root, 0)

    def create_file(self):
        draw = self.generator.random()
        text, repeat_count = ("", 0) if draw < .1 else ("same", 1) if draw < .3 else (f"{next(file_ids):08}", 700_000 if draw > .98 else 1)
        return File(text, repeat_count, self.generator.choice(["", f"label-{next(file_ids)}"]), hashlib.md5((text * repeat_count).encode()).hexdigest())

    def populate_directory(self, directory, depth):
        names = self.generator.sample(self.names, self.generator.randint(0 if depth > 1 else 2, min(3, len(self.names))))
        if not names or (depth and self.generator.random() < .3):
            self.cluster.store.put_object(directory[1:] + self.generator.choice(["/", "/", "_$folder$"]), b"",
                                          self.generator.choice([{}, {}, {"x-amz-meta-owner": "etl"}]))
        for path in (f"{directory}/{name}" for name in names):
            if depth < 3 and self.generator.random() < .75 - .2 * depth:
                self.tree[path] = None
                self.populate_directory(path, depth + 1)
            else:
                file = self.tree[path] = self.create_file()
                self.cluster.store.put_object(path[1:], (file.text * file.repeat_count).encode(), {"x-amz-meta-label": file.label} if file.label else {})
        if depth == 0:
            self.history.append((time.time(), "initial", self.bridge.send_call("list_truth", self.root[1:] + "/")[1::2]))

    def report_violation(self, message):
        self.is_stopped = True
        violations.append(message)
        print(f"VIOLATION {time.time() % 10000:.1f} {self.root}: {message}\n" + "".join(f"    {item[0] % 10000:.1f} {item[1:]}\n" for item in self.history))
        for record in self.cluster.read_request_log():
            if record[2].startswith(self.root[1:] + "/") and record[1] not in ("LIST", "GET", "HEAD"):
                print(f"    store {record[0] % 10000:.1f} {record[1:]}")

    def choose_mutation(self):
        """Returns (call, tree after the call), or None if the drawn operands are invalid."""
        tree, generator = self.tree, self.generator
        directories = [path for path, value in tree.items() if value is None and path.count("/") < 5]
        target = generator.choice(directories + [self.root]) + "/" + generator.choice(self.names)
        source, other = (min(generator.choices(list(tree)[1:] or [target], k=2), key=len) for _ in range(2))
        has_children = lambda path: any(name.startswith(path + "/") for name in tree)
        kind = generator.choices(["put", "mkdir", "rename", "swap", "replace", "delete", "delete_tree", "delete_object", "import"], [4, 2, 6, 2, .4, 3, .4, 1, 1])[0]
        if kind == "put" and tree.get(target, True):
            file = self.create_file()
            return ("put", target, *file[:3]), {**tree, target: file}
        if kind == "mkdir" and target not in tree:
            return ("mkdir", target), {**tree, target: None}
        if kind == "delete_object" and tree.get(target, True):
            return ("delete_object", target), remove_subtree(tree, target)
        if kind == "import" and self.imports_subtrees:
            return ("import", generator.choice(directories)), tree
        if source not in tree:
            return None
        if kind == "rename" and not is_under(target, source) and not has_children(target) and (target not in tree or bool(tree[target]) == bool(tree[source])):
            return ("rename", source, target), move_subtree(tree, source, target)
        if kind in ("swap", "replace") and not is_under(source, other) and not is_under(other, source):
            if kind == "replace":
                return ("batch", other, "", source, other), move_subtree(tree, source, other)
            spare = self.root + "/swap"
            return ("batch", source, spare, other, source, spare, other), move_subtree(move_subtree(move_subtree(tree, source, spare), other, source), spare, other)
        if kind == "delete":
            leaf = generator.choice([path for path in tree if not has_children(path)])
            return ("delete", leaf, "FILE_OR_EMPTY_DIRECTORY"), remove_subtree(tree, leaf)
        if kind == "delete_tree":
            return ("delete", source, "RECURSIVE"), remove_subtree(tree, source)

    def format_listing(self, tree):
        entries = [(path[len(self.root) + 1:] + ("" if file else "/"), file.etag if file else "") for path, file in tree.items() if path != self.root]
        return sorted(entries, key=lambda entry: entry[0].encode())

    def read_listing(self):
        status, *fields = self.bridge.send_call("list", self.root, self.generator.choice([2, 1000, 1000]))
        counts["list", status] += 1
        if status in SEMANTIC_ERRORS:
            self.report_violation(f"list returned {status} {fields}")
        return list(zip(fields[::2], fields[1::2])) if status == "OK" else None

    def check_reads(self):
        listing, expected = self.read_listing(), self.format_listing(self.tree)
        if listing is not None and listing != expected:
            return self.report_violation(f"listing has extra {set(listing) - set(expected)} and lacks {set(expected) - set(listing)}")
        path = self.generator.choice(list(self.tree))
        operation, path = ("get", path) if self.tree[path] else ("lookup", path + "/" + self.generator.choice(self.names))
        status, *fields = self.bridge.send_call(operation, path)
        counts[operation, status] += 1
        if (status == "OK" and (path not in self.tree or fields[0] != (self.tree[path].etag if self.tree[path] else ""))) or (status in SEMANTIC_ERRORS and path in self.tree):
            self.report_violation(f"{operation} {path!r} returned {status} {fields}; expected {self.tree.get(path, 'absent')}")

    def run_load(self, deadline, stop_event):
        while time.time() < deadline and not self.is_stopped:
            mutation = self.choose_mutation()
            if not mutation:
                continue
            call, next_tree = mutation
            status, *fields = self.bridge.send_call(*call)
            counts[call[0], status] += 1
            self.history.append((time.time(), *call, status))
            if status == "UNKNOWN":
                time.sleep(20)
                while (listing := self.read_listing()) is None:
                    time.sleep(1)
                status = "OK" if listing == self.format_listing(next_tree) else status
                if self.format_listing(next_tree) == self.format_listing(self.tree):
                    next_tree = {path: file._replace(label=None) if file != self.tree[path] else file for path, file in next_tree.items()}
            if status == "OK":
                self.tree = next_tree
            elif status in SEMANTIC_ERRORS:
                return self.report_violation(f"{call} returned {status} {fields}")
            self.check_reads()
            time.sleep(self.generator.random() ** 2 * self.max_pause_seconds + (25 if self.generator.random() < .03 else 0))
        while not stop_event.wait(4) and not self.is_stopped:
            self.check_reads()

    def check_bucket(self):
        keys = set(self.bridge.send_call("list_truth", self.root[1:] + "/")[1::2])
        for path, file in self.tree.items():
            if file:
                response = self.cluster.store.send_request("GET", path[1:])
                if path[1:] not in keys or hashlib.md5(response.body).hexdigest() != file.etag or file.label not in (None, response.headers.get("x-amz-meta-label", "")):
                    return self.report_violation(f"object {path!r} has status {response.status} and {response.headers}; expected {file}")
                keys.discard(path[1:])
                counts["object", "checked"] += 1
            else:
                markers = keys & {path[1:] + "/", path[1:] + "_$folder$"}
                if not markers and not any(name.startswith(path + "/") for name in self.tree):
                    return self.report_violation(f"empty directory {path!r} has no marker")
                keys -= markers
        if keys:
            self.report_violation(f"bucket has extra keys {keys}")


def inject_faults(cluster, bridge, deadline):
    generator = random.Random(SEED)
    kinds = ["kill-index", "pause-index", "store-errors", "store-outage", "pause-store", "kill-store", "store-errors"]
    generator.shuffle(kinds)
    for kind in itertools.cycle(kinds):
        time.sleep(generator.uniform(4, 10))
        if time.time() > deadline:
            return
        print(f"{time.time() % 10000:.1f} fault {kind}")
        counts["fault", kind] += 1
        if kind.startswith("store"):
            rates = {"error-rate": 1} if kind == "store-outage" else dict.fromkeys(
                ["error-rate", "throttle-rate", "lost-reply-rate", "late-request-rate", "delete-failure-rate", "slow-body-rate"], .05)
            bridge.send_call("configure", *(f"{name}={rate}" for name, rate in rates.items()))
            time.sleep(generator.uniform(8, 25))
            wait_until(lambda: bridge.send_call("configure", *(f"{name}=0" for name in rates))[0] == "OK", 60)
            continue
        name = f"index-{generator.randrange(3)}" if kind.endswith("index") else "store-0"
        process_id = int((cluster.directory / name / "pid").read_text().split()[0])
        os.kill(process_id, signal.SIGKILL if kind.startswith("kill") else signal.SIGSTOP)
        time.sleep(generator.uniform(2, 20 if kind == "pause-index" else 5))
        if kind.startswith("kill"):
            cluster.require_command("cluster", "start", "--directory", str(cluster.directory))
        else:
            os.kill(process_id, signal.SIGCONT)


def observe_prunes(cluster, bridge, deadline, prunes):
    """Each file has its own merged directory, which no client lists, so the later reads of it are ListGuard's."""
    pending_keys = set()
    for index in itertools.count():
        if time.time() < deadline:
            with contextlib.suppress(Exception):
                cluster.store.put_object(f"prune/{index}/keep")
                cluster.store.put_object(f"prune/{index}/file")
            if bridge.send_call("delete", f"/prune/{index - 8}/file", "FILE")[0] == "OK":
                pending_keys.add(f"prune/{index - 8}/file")
        elif not pending_keys:
            return
        for key in list(pending_keys):
            if bridge.send_call("explain", "/" + key) == ["OK", "UNINDEXED"]:
                pending_keys.remove(key)
                prunes[key] = time.time()
        time.sleep(.7)


def check_prunes(cluster, prunes):
    records = [record for record in cluster.read_request_log() if record[2].startswith("prune/")]
    for key, prune_time in list(prunes.items()):
        requests = [record[:2] for record in records if record[2].startswith(key[:-4]) and key.startswith(record[2]) and record[0] <= prune_time]
        delete_time = max((when for when, operation in requests if operation == "DELETE"), default=prune_time)
        counts["prune", "checked"] += 1
        if not {"LIST", "HEAD"} <= {operation for when, operation in requests if when >= delete_time + LAG_SECONDS}:
            violations.append(key)
            print(f"VIOLATION {key} was pruned by {prune_time} after {requests}")


def write_with_pauses(cluster, deadline, put_statuses):
    """Pauses a writing client for about its 15 s upload lease."""
    bridge = Bridge(cluster)
    bridge.send_call("mkdir", "/lease")

    def put_files():
        while time.time() < deadline:
            path = f"/lease/{next(file_ids)}"
            put_statuses[path] = bridge.send_call("put", path, path, 1, "")[0]

    for _ in range(16):
        threading.Thread(target=put_files, daemon=True).start()
    while time.time() < deadline:
        time.sleep(1.5)
        bridge.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(13, 18))
        bridge.process.send_signal(signal.SIGCONT)


def check_paused_writes(bridge, put_statuses):
    for path, status in list(put_statuses.items()):
        counts["paused put", status] += 1
        reply = bridge.send_call("get", path)
        is_present = reply == ["OK", hashlib.md5(path.encode()).hexdigest()]
        if not ((is_present and status in ("OK", "UNKNOWN")) or (reply[0] == "NOT_FOUND" and status != "OK")):
            violations.append(path)
            print(f"VIOLATION put {path} returned {status}, and its read {reply}")


def check_cluster(cluster):
    bridge = Bridge(cluster)
    workers = [Worker(cluster, bridge, index) for index in range(WORKER_COUNT)]
    time.sleep(LAG_SECONDS + 2)
    lag_names = ["list-lag", "delete-lag", "overwrite-lag"]
    if MODE == "past-bound":
        print(bridge.send_call("configure", *(f"{name}={seconds}s" for name, seconds in zip(lag_names, os.environ.get("LAGS", "15,50,15").split(",")))))
    deadline, stop_event = time.time() + LOAD_SECONDS, threading.Event()
    threads = [threading.Thread(target=worker.run_load, args=(deadline, stop_event), daemon=True) for worker in workers]
    for thread in threads:
        thread.start()
    prunes, put_statuses = {}, {}
    threading.Thread(target=observe_prunes, args=(cluster, bridge, deadline, prunes), daemon=True).start()
    threading.Thread(target=write_with_pauses, args=(cluster, deadline, put_statuses), daemon=True).start()
    if MODE == "faults":
        inject_faults(cluster, bridge, deadline)
    time.sleep(max(0, deadline - time.time()) + 30)
    if MODE == "past-bound":
        bridge.send_call("configure", *(f"{name}={LAG_SECONDS}s" for name in lag_names))
        time.sleep(50)
    is_idle = wait_until(lambda: bridge.send_call("get_backlog", "/")[:2] == ["OK", "0"], 300, 5)
    print(f"backlog {time.time() - deadline:.0f} s after the load: {bridge.send_call('get_backlog', '/')}")
    stop_event.set()
    for worker, thread in zip(workers, threads):
        thread.join()
        if not worker.is_stopped:
            worker.check_bucket()
    check_prunes(cluster, prunes)
    check_paused_writes(bridge, put_statuses)
    print(bridge.send_call("list_truth", ".listguard/")[1::2], cluster.store.send_request("GET", None, query={"uploads": ""}).body)
    print(cluster.run_command("fsck", "/").stdout, cluster.run_command("status").stdout)
    log_lines = [line[24:220] for path in cluster.directory.glob("*/*.log") for line in path.read_text().splitlines() if "ERROR" in line or "Exception" in line]
    print(*collections.Counter(log_lines).most_common(12), sep="\n")
    print(sorted(counts.items()), f"{len(violations)} violations")
    bridge.process.stdin.close()
    return is_idle and not violations


run_scenario(check_cluster, f"{LAG_SECONDS}s", ["store.longest-request=2s", "simulator.late-request-delay=1s", "simulator.slow-body-delay=30s", "store.idle-timeout=8s",
                                                "reconciler.max-single-copy-size=5MiB", "cluster.partitions=4", "node.threads=2", "simulator.log-requests=true"], ["--store-nodes", "1", "--gateways", "0"])
