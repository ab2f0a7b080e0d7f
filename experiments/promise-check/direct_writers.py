"""Runs random client calls and direct writes in many subtrees under faults, and checks each against a model.

Usage: direct_writers.py LISTGUARD CLUSTER_DIRECTORY SEED SECONDS [--restore]

Every write has unique bytes. A direct write avoids the documented losses: it follows a client call by more than W, and uses
no key that a client has named or moved a file to, except a deleted file's on a store that honors conditions. A subtree stops
at its first unknown outcome, and is then checked against both results. --restore takes a backup under load while a node
is killed, kills the index, and restores it on empty disks with one interruption.
"""
import collections, concurrent.futures, copy, dataclasses, hashlib, json, random, re, shutil, signal, subprocess, sys, threading, time
from cluster import Cluster, INDEX_NODES, LAG_SECONDS, ListingError

WORKER_COUNT, STEP_COUNT = 40, 14
VISIBLE_SECONDS, CONCURRENT_SECONDS, IDLE_SECONDS = LAG_SECONDS + 1, 4.5, 60
DIRECTORIES = ["a/", "b/", "a.b/", "a/c/", "b/c/", "a/_temporary/", "a/c/é +%/"]
NAMES = ["f", "g", "h", "_SUCCESS"]


@dataclasses.dataclass
class Version:
    """`path` is the only path at which the version may be listed. If `required`, it must be, from `visible_time` on."""
    body: str
    attributes: dict
    path: str | None
    required: bool
    visible_time: float
    deletable: bool = False
    replaced_directly: bool = False
    multipart: bool = False
    # Its first path, and each that a rename gave it.
    past_paths: list = dataclasses.field(default_factory=list)
    # The paths that it has had since the backup.
    restorable_paths: set = dataclasses.field(default_factory=set)

    def get_etags(self):
        """Returns the ETag of a copy or a single PUT, and that of a multipart upload."""
        digest = hashlib.md5(self.body.encode())
        return [digest.hexdigest(), hashlib.md5(digest.digest()).hexdigest() + "-1"]

    def write_object(self, client, key):
        if self.multipart:
            return client.put_in_parts(key, self.body.encode(), self.attributes).status
        return client.send_request("PUT", key, self.body.encode(), self.attributes).status


def index_by_etag(versions):
    return {etag: version for version in versions for etag in version.get_etags()}


def get_ancestors(path):
    return [path[:index + 1] for index, character in enumerate(path) if character == "/"]


def covers_path(target, path):
    return path is not None and (path == target or (target.endswith("/") and path.startswith(target)))


def apply_call(versions, operation, path, argument):
    """A path that ends in a slash is a directory."""
    removed_path = {"put": path, "delete": path, "delete_tree": path}.get(operation)
    if operation == "rename" and not path.endswith("/"):
        removed_path = argument
    for version in versions:
        if removed_path and covers_path(removed_path, version.path):
            version.path, version.required, version.deletable = None, False, True
        elif operation == "rename" and covers_path(path, version.path):
            version.path = argument + version.path[len(path):]
            version.past_paths.append(version.path)
            version.restorable_paths.add(version.path)
    if operation == "put":
        versions.append(copy.deepcopy(argument))


def find_listing_faults(versions, objects, start_time, final=False):
    by_etag, faults = index_by_etag(versions), []
    for path, etag in objects.items():
        if etag not in by_etag or by_etag[etag].path != path:
            faults.append(("reappeared", path, by_etag[etag].body if etag in by_etag else etag))
    for version in versions:
        if version.required and version.visible_time < start_time and objects.get(version.path) not in version.get_etags():
            shown = by_etag.get(objects.get(version.path))
            if final or not (shown and shown.replaced_directly):
                faults.append(("missing", version.path, version.body))
    return faults


class Subtree:
    def __init__(self, cluster, root):
        self.cluster, self.root, self.generator = cluster, root, random.Random(root)
        self.outcomes, self.events, self.faults = [[]], [], []
        self.client_keys, self.changed_directories = set(), set()
        self.last_call_time, self.counts, self.changed_after_backup = 0, collections.Counter(), []
        self.possible_directories, self.required_directories, self.restorable_directories = set(), set(), set()
        self.answer_intervals, self.headers_before_restore, self.keepable_bodies = [], {}, set()

    def log_event(self, *fields):
        self.events.append(f"{time.time() % 10000:.2f} " + " ".join(map(str, fields)))

    def create_version(self, path, **fields):
        body = f"{self.root}v{len(self.events)}"
        attributes = {"content-type": "text/plain", "x-amz-meta-body": body}
        optional = {"cache-control": "no-store", "x-amz-tagging": "k=v", "x-amz-storage-class": "STANDARD_IA", "x-amz-server-side-encryption": "AES256"}
        attributes.update(self.generator.sample(sorted(optional.items()), self.generator.randrange(4)))
        return Version(body, attributes, path, multipart=self.generator.random() < 0.15, past_paths=[path], restorable_paths={path}, **fields)

    def choose_file(self, existing_probability):
        paths = sorted({version.path for version in self.outcomes[0] if version.path})
        if paths and self.generator.random() < existing_probability:
            return self.generator.choice(paths)
        return self.generator.choice(DIRECTORIES) + self.generator.choice(NAMES)

    def write_directly(self):
        path, versions = self.choose_file(0.2), self.outcomes[0]
        deleted_keys = sorted(
            {version.past_paths[0] for version in versions if version.path is None and len(version.past_paths) == 1}
            - {key for version in versions if version.path for key in version.past_paths})
        reuses_key = self.cluster.honors_conditions and deleted_keys and self.generator.random() < 0.5
        if reuses_key:
            path = self.generator.choice(deleted_keys)
        elif path in self.client_keys:
            return
        time.sleep(max(0, self.last_call_time + CONCURRENT_SECONDS - time.time()))
        required = not reuses_key and self.changed_directories.isdisjoint(["", *get_ancestors(path)])
        version = self.create_version(path, required=required, visible_time=0)
        while (status := version.write_object(self.cluster.store, self.root + path)) in (500, 503):
            time.sleep(0.1)
        assert status == 200, f"The direct PUT of {path} returned {status}"
        version.visible_time = time.time() + VISIBLE_SECONDS
        for earlier in self.outcomes[0]:
            if earlier.path == path:
                earlier.required, earlier.deletable, earlier.replaced_directly = False, True, True
        self.outcomes[0].append(version)
        self.possible_directories.update(get_ancestors(path))
        self.restorable_directories.update(get_ancestors(path))
        self.log_event("direct", path, version.body, "multipart" if version.multipart else "")
        self.counts["direct writes of deleted keys" if reuses_key else "direct writes"] += 1

    def send_call(self, operation, path, argument):
        """Returns OK, UNKNOWN, or the reason of a refusal."""
        key, gateway = self.root + path.rstrip("/"), self.cluster.gateway
        if operation == "put":
            status = argument.write_object(gateway, key)
        elif operation == "delete":
            status = (gateway.delete_in_bulk(key) if self.generator.random() < 0.3 else gateway.send_request("DELETE", key)).status
        elif operation == "rename":
            status = gateway.rename_object(key, self.root + argument.rstrip("/")).status
        else:
            return self.cluster.call_client(operation, key)
        return "OK" if status in (200, 204) else status if 400 <= status < 500 else "UNKNOWN"

    def record_directory_changes(self, paths):
        """A directory that has no listed file may be removed, or created as authoritative. That hides unlisted objects."""
        versions, now = self.outcomes[0], time.time()
        for directory in {ancestor for path in paths for ancestor in get_ancestors(path)}:
            if not any(version.required and version.visible_time < now and covers_path(directory, version.path)
                       and not any(covers_path(path, version.path) for path in paths) for version in versions):
                self.changed_directories.add(directory)
                for version in versions:
                    if version.visible_time >= now and covers_path(directory, version.path) and not any(
                            path.endswith("/") and covers_path(path, version.path) for path in paths[:1] if self.is_moved_whole(path)):
                        version.required = False

    def is_moved_whole(self, path):
        return self.events[-1].split()[1:3] == ["rename", path] and path not in self.changed_before_call

    def call_client(self, operation, path, argument=None):
        paths = [path, argument] if operation == "rename" else [path]
        self.log_event(operation, path, getattr(argument, "body", argument or ""))
        self.changed_before_call = set(self.changed_directories)
        self.record_directory_changes(paths)
        start_time = time.time()
        # A call need not delete an object that was hidden from it, or that is concurrent with it.
        self.keepable_bodies.update(version.body for version in self.outcomes[0] if version.path and (
            not version.required or start_time < version.visible_time - VISIBLE_SECONDS + CONCURRENT_SECONDS)
            and any(covers_path(target, version.path) for target in paths))
        outcome = self.send_call(operation, path, argument)
        self.last_call_time = time.time()
        if outcome == "OK":
            self.answer_intervals.append((start_time, self.last_call_time))
        self.events[-1] += f" -> {outcome} at {time.time() % 10000:.2f}"
        self.counts["calls " + (outcome if outcome in ("OK", "UNKNOWN") else "refused")] += 1
        if backup_started.is_set():
            if not self.changed_after_backup:
                self.events[-1] += " (first call after the backup)"
                for version in self.outcomes[0]:
                    version.restorable_paths = {version.path}
                self.restorable_directories = set(self.possible_directories)
            self.changed_after_backup += paths
        self.client_keys.update(paths)
        self.client_keys.update(version.path for version in self.outcomes[0] if any(covers_path(target, version.path) for target in paths))
        self.update_directories(operation, paths, outcome)
        if outcome == "UNKNOWN":
            self.outcomes.append(copy.deepcopy(self.outcomes[0]))
        if outcome in ("OK", "UNKNOWN"):
            apply_call(self.outcomes[0], operation, path, argument)
        if operation == "rename":
            self.client_keys.update(version.path for version in self.outcomes[0] if covers_path(argument, version.path))
        if operation == "import":
            self.changed_directories.add("")
            self.client_keys.update(version.path for version in self.outcomes[0])

    def update_directories(self, operation, paths, outcome):
        """Only a delete or a rename of a directory rules it out, because an emptied one may stay."""
        if operation == "import":
            return
        source, destination = paths[0], paths[-1]
        moved = {destination + directory[len(source):] for directory in self.possible_directories if covers_path(source, directory)}
        self.required_directories = {directory for directory in self.required_directories if not any(
            covers_path(directory, path) or covers_path(path, directory) for path in paths)}
        if outcome == "OK" and operation in ("rename", "delete_tree", "rmdir"):
            self.possible_directories -= {directory for directory in self.possible_directories if covers_path(source, directory)}
        if outcome in ("OK", "UNKNOWN") and operation in ("put", "mkdir", "rename"):
            self.possible_directories.update(get_ancestors(destination), moved if operation == "rename" else [])
        if outcome == "OK" and operation == "mkdir":
            self.required_directories.add(source)
        # A directory that was deleted as empty shows again if it has an object that was not listed yet.
        self.possible_directories.update(directory for version in self.outcomes[0] if version.path and operation == "rmdir"
                                         for directory in get_ancestors(version.path))
        self.restorable_directories |= self.possible_directories

    def split_listing(self, listed):
        """Returns the ETag of each file, and the directory markers, by their paths in the subtree."""
        etags = {key[len(self.root):]: etag for key, etag in listed if key != self.root + "anchor"}
        return {path: etag for path, etag in etags.items() if not path.endswith("/")}, [path for path in etags if path.endswith("/")]

    def find_marker_faults(self, objects, markers):
        """The load puts no marker, so the gateway lists one for exactly the empty directories."""
        shown = {directory for path in [*objects, *markers] for directory in get_ancestors(path)}
        faults = [("directory reappeared", marker) for marker in markers if marker not in self.possible_directories]
        faults += [("marker of a directory with children", marker) for marker in markers
                   if any(path != marker and path.startswith(marker) for path in [*objects, *markers])]
        return faults + [("directory missing", directory) for directory in sorted(self.required_directories - shown)]

    def check_listing(self, phase, final=False):
        start_time = time.time()
        listed = self.cluster.gateway.list_objects(self.root, self.generator.choice([2, 1000]), self.generator.choice([1, 2]))
        objects, markers = self.split_listing(listed)
        self.counts["listings"] += 1
        self.counts["listed markers"] += len(markers)
        self.answer_intervals.append((start_time, time.time()))
        faults = min((find_listing_faults(versions, objects, start_time, final) for versions in self.outcomes), key=len)
        faults += self.find_marker_faults(objects, markers)
        if len(dict(listed)) < len(listed):
            faults.append(("duplicate", listed))
        self.add_faults(phase, faults)
        for version in self.outcomes[0] if len(self.outcomes) == 1 else []:
            if objects.get(version.path) in version.get_etags() and version.visible_time < start_time and not version.replaced_directly:
                version.required = True
        return objects

    def check_running_read(self, objects):
        """A read may fail, but must not return the bytes of a file that has left the path."""
        if objects and len(self.outcomes) == 1:
            path = self.generator.choice(sorted(objects))
            response = self.cluster.gateway.send_request("GET", self.root + path, timeout=3)
            self.counts["reads" if response.status == 200 else "failed reads"] += 1
            if response.status == 200 and response.body.decode() not in [version.body for version in self.outcomes[0] if version.path == path]:
                self.add_faults("running", [("wrong read", path, response.body.decode())])

    def check_quorum(self):
        for start_time, end_time in self.answer_intervals:
            if any(first < start_time and end_time < last for first, last in self.cluster.quorumless_intervals):
                self.add_faults("running", [("answered without a quorum", start_time)])

    def add_faults(self, phase, faults):
        for fault in faults:
            if fault not in [known[1:] for known in self.faults]:
                self.faults.append((phase, *fault))
                self.log_event("FAULT", phase, *fault)

    def run_step(self):
        operation = self.generator.choices(["direct", "put", "delete", "rename", "rename_tree", "delete_tree", "rmdir", "mkdir", "import"], [24, 16, 16, 12, 16, 7, 3, 3, 1])[0]
        directory = self.generator.choice(get_ancestors(self.choose_file(0.8)))
        if operation == "direct":
            for _ in range(self.generator.randrange(1, 4)):
                self.write_directly()
        elif operation == "put":
            path = self.choose_file(0.4)
            self.call_client("put", path, self.create_version(path, required=True, visible_time=0))
        elif operation == "delete":
            self.call_client("delete", self.choose_file(0.9))
        elif operation == "rename":
            source, destination = self.choose_file(0.9), self.choose_file(0.3)
            if source != destination:
                self.call_client("rename", source, destination)
        elif operation == "rename_tree":
            destination = self.generator.choice(DIRECTORIES)
            if not destination.startswith(directory) and not directory.startswith(destination):
                self.call_client("rename", directory, destination)
        else:
            self.call_client(operation, "" if operation == "import" else directory)

    def run_steps(self, stopped):
        self.cluster.store.send_request("PUT", self.root + "anchor", b"anchor")
        time.sleep(VISIBLE_SECONDS)
        for _ in range(self.generator.randrange(2, 7)):
            self.write_directly()
        time.sleep(self.generator.choice([0, VISIBLE_SECONDS + 0.1]))
        stops_at_backup = self.generator.random() < 0.6
        for _ in range(STEP_COUNT):
            if stopped.is_set() or len(self.outcomes) > 1 or (stops_at_backup and backup_requested.is_set()):
                return
            self.run_step()
            try:
                self.check_running_read(self.check_listing("running"))
            except ListingError:
                self.counts["failed listings"] += 1
            stopped.wait(self.generator.choice([0, 0, 0, 0, 1, 3.1, 8, 20]))

    def read_headers(self):
        """Returns the ETag and the date of each file that must be listed."""
        responses = {version.path: self.cluster.gateway.send_request("HEAD", self.root + version.path, timeout=3)
                     for version in self.outcomes[0] if version.required and not any(
                         other.replaced_directly and other.path == version.path for other in self.outcomes[0])}
        return {path: (response.headers["etag"], response.headers["last-modified"]) for path, response in responses.items() if response.status == 200}

    def record_headers(self):
        if not self.changed_after_backup and len(self.outcomes) == 1:
            self.headers_before_restore = self.read_headers()

    def check_restored(self, phase):
        """Changes after the backup are recovered from the bucket alone, so a file may have any path that it had since."""
        if not self.changed_after_backup:
            self.check_listing(phase)
            for path, headers in self.read_headers().items():
                if self.headers_before_restore.get(path, headers) != headers:
                    self.add_faults(phase, [("changed ETag or date", path, self.headers_before_restore[path], headers)])
            return
        objects, markers = self.split_listing(self.cluster.gateway.list_objects(self.root))
        self.add_faults(phase, [("directory reappeared", marker) for marker in markers if marker not in self.restorable_directories])
        for versions in self.outcomes:
            for version in versions:
                if any(covers_path(path, version.path) for path in self.changed_after_backup):
                    version.required = False
        self.add_faults(phase, min(([fault for fault in find_listing_faults(versions, objects, time.time()) if fault[0] == "missing"]
                                    for versions in self.outcomes), key=len))
        for path, etag in objects.items():
            candidates = [version for versions in self.outcomes for version in versions if etag in version.get_etags()]
            if not any(path in version.restorable_paths for version in candidates):
                self.add_faults(phase, [("reappeared", path, candidates[0].body if candidates else etag)])

    def check_files(self, phase):
        if self.changed_after_backup:
            return self.check_restored(phase)
        if phase == "imported":
            for versions in self.outcomes:
                for version in versions:
                    version.required |= not version.deletable and len(version.past_paths) == 1 and not any(
                        other is not version and version.path in other.past_paths[1:] for other in versions)
        by_etag = index_by_etag(version for versions in self.outcomes for version in versions)
        self.objects = self.check_listing(phase, final=True)
        for path, etag in self.objects.items():
            content = self.cluster.gateway.read_object(self.root + path, timeout=10)
            self.counts["reads"] += 1
            # A call that timed out may adopt a version that a direct writer has replaced. It is unreadable until an import.
            if content is None and phase == "idle" and len(self.outcomes) > 1 and etag in by_etag and by_etag[etag].replaced_directly:
                self.counts["files that a timed-out call left unreadable"] += 1
            elif etag in by_etag and content != (by_etag[etag].body.encode(), by_etag[etag].attributes):
                self.add_faults(phase, [("wrong read", path, by_etag[etag].body, str(content))])

    def check_bucket(self, keys_by_etag):
        for version in self.outcomes[0]:
            if not version.deletable and (len(self.outcomes) == 1 or version.body in [other.body for other in self.outcomes[1]]):
                self.counts["objects checked for G9"] += 1
                contents = [self.cluster.store.read_object(key) for etag in version.get_etags() for key in keys_by_etag[etag]]
                if (version.body.encode(), version.attributes) not in contents:
                    self.add_faults("bucket", [("lost attributes" if any(contents) else "lost", version.path, version.body, str(contents))])

    def check_convergence(self, bucket, report):
        """Each listed file is at its key unless a hidden object is, and `report` names each hidden object or a prefix of it."""
        if self.changed_after_backup or len(self.outcomes) > 1:
            return
        by_etag = index_by_etag(self.outcomes[0])
        stored = {key[len(self.root):]: by_etag[etag] for key, etag in bucket.items() if key.startswith(self.root) and etag in by_etag}
        listed = {path: by_etag.get(etag) for path, etag in self.objects.items()}
        blocked_paths = [path for path, version in listed.items() if stored.get(path, version) is not version]
        self.counts["subtrees that converged" if stored == listed else "subtrees with hidden objects"] += 1
        for path, version in listed.items():
            # A _SUCCESS file waits for the blocked files in and under its directory.
            waits = path.endswith("_SUCCESS") and any(other.startswith(path.removesuffix("_SUCCESS")) for other in blocked_paths)
            if path not in stored and not waits:
                self.add_faults("bucket", [("not at its key", path, version and version.body)])
            elif path in blocked_paths and stored[path].path is None and stored[path].body not in self.keepable_bodies:
                self.add_faults("bucket", [("blocked by an overwritten object", path, stored[path].body)])
        for path, version in stored.items():
            names = [path, *get_ancestors(path)]
            if version not in listed.values() and not any(re.search(re.escape(self.root + name.rstrip("/")) + r"/?(['\n:]| \()", report) for name in names):
                self.add_faults("bucket", [("hidden and not reported", path, version.body)])


backup_requested, backup_started = threading.Event(), threading.Event()


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    print(f"listguard {arguments[0]}: exit {result.returncode}, {len(result.stdout.splitlines())} lines, {result.stderr[-300:]!r}", flush=True)
    (cluster.directory / f"{arguments[0]}.out").write_text(result.stdout)
    assert result.returncode == 0, f"{arguments} failed"
    return result.stdout


def take_backup(cluster):
    """Subtrees that stop at the request keep their pending work. The calls of the others count as later than the backup."""
    backup_requested.set()
    time.sleep(2)
    backup_started.set()
    threading.Timer(random.uniform(0, 3), cluster.signal_processes, [[random.choice(INDEX_NODES)], signal.SIGKILL]).start()
    return run_checked_command(cluster, "backup", cluster.directory / "backups").strip()


def restore_backup(cluster, backup_file):
    cluster.signal_processes([*INDEX_NODES, "gateway-0"], signal.SIGKILL)
    time.sleep(2)
    for name in INDEX_NODES:
        shutil.rmtree(cluster.directory / name / "data")
    incarnation = f"cluster.incarnation={random.randrange(1, 2**62)}"
    run_checked_command(cluster, "cluster", "start", "--directory", cluster.directory, "--set", incarnation)
    command = [cluster.program, "restore", "--take-over", backup_file]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        wait_millis = next(int(match[1]) for line in process.stderr if (match := re.search(r"Waiting (\d+)ms", line)))
        time.sleep(wait_millis / 1000 + random.uniform(0.5, 2))
        process.kill()
    cluster.signal_processes([random.choice(INDEX_NODES)], signal.SIGKILL)
    result = cluster.run_command(*command[1:])
    print(f"listguard restore, killed and repeated: exit {result.returncode}, {result.stderr[-300:]!r}", flush=True)
    assert result.returncode == 0 or "has already served" in result.stderr, "The repeated restore failed"
    cluster.start_processes()


def main():
    cluster, seed, duration_seconds, restoring = Cluster(*sys.argv[1:3]), sys.argv[3], int(sys.argv[4]), "--restore" in sys.argv
    trees, stopped = [], threading.Event()
    random.seed(seed)

    def run_worker(worker_index):
        for round_index in range(1000):
            if stopped.is_set() or backup_requested.is_set():
                return
            tree = Subtree(cluster, f"random-{seed}/{worker_index}-{round_index}/")
            trees.append(tree)
            tree.run_steps(stopped)

    with concurrent.futures.ThreadPoolExecutor(WORKER_COUNT) as executor:
        workers = [executor.submit(run_worker, index) for index in range(WORKER_COUNT)]
        try:
            cluster.inject_faults(seed, time.time() + duration_seconds)
            if restoring:
                backup_file = take_backup(cluster)
                time.sleep(random.choice([0, 5, 15]))
        finally:
            stopped.set()
        for worker in workers:
            worker.result()
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        def run_on_trees(action):
            list(executor.map(action, trees))

        run_on_trees(Subtree.check_quorum)
        if restoring:
            run_on_trees(Subtree.record_headers)
            restore_backup(cluster, backup_file)
            run_on_trees(lambda tree: tree.check_restored("restored"))
            print(sum(not tree.changed_after_backup for tree in trees), "subtrees unchanged since the backup")
        time.sleep(IDLE_SECONDS)
        run_on_trees(lambda tree: tree.check_files("idle"))
        report = run_checked_command(cluster, "import", "--timeout", "5m", f"/random-{seed}")
        time.sleep(IDLE_SECONDS)
        run_on_trees(lambda tree: tree.check_files("imported"))
        report += cluster.run_command("fsck", f"/random-{seed}").stdout
        for tree in trees:
            report += cluster.call_client("get_problems", tree.root.rstrip("/")) + "\n"
        (cluster.directory / "report.out").write_text(report)
        bucket, keys_by_etag = dict(cluster.store.list_objects("")), collections.defaultdict(set)
        for key, etag in [*bucket.items(), *cluster.store.list_objects("")]:
            keys_by_etag[etag].add(key)
        run_on_trees(lambda tree: tree.check_bucket(keys_by_etag))
        run_on_trees(lambda tree: tree.check_convergence(bucket, report))
    record = {tree.root: {"faults": tree.faults, "events": tree.events} for tree in trees}
    (cluster.directory / f"record-{seed}.json").write_text(json.dumps(record, indent=1, ensure_ascii=False))
    violations = collections.Counter(kind for tree in trees for kind in {fault[:2] for fault in tree.faults})
    print(len(trees), "subtrees", dict(sum((tree.counts for tree in trees), collections.Counter())), dict(cluster.fault_counts))
    print(sum(bool(tree.faults) for tree in trees), "subtrees with violations", dict(violations))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
