#!/usr/bin/env python3
"""Runs client calls and direct writes, then a backup, and nothing after it. The restore must equal what the old cluster showed.

Usage: compare_restore_with_old_cluster.py SEED MODE...
`early` loses the index right after the backup, and `converged` after the pending work has ended.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

LAG_SECONDS = int(os.environ.get("LAG_SECONDS", "5"))
SUBTREE_COUNT = int(os.environ.get("SUBTREE_COUNT", "100"))
DIRECT_WEIGHT = int(os.environ.get("DIRECT_WEIGHT", "30"))


class Subtree:
    def __init__(self, cluster, client, name, seed):
        self.cluster, self.client, self.root, self.random = cluster, client, "/" + name, random.Random(seed)
        self.history, self.direct_labels, self.version_count = [], set(), 0
        self.files, self.directories, self.used_paths = set(), {self.root}, set()

    def create_label(self):
        self.version_count += 1
        return f"{self.root[1:]}-{self.version_count}"

    def write_directly(self, path):
        label = self.create_label()
        self.cluster.store.put_object(path[1:], label.encode(), {"x-amz-meta-label": label})
        self.direct_labels.add(label)
        self.history.append(f"{time.monotonic() - START_TIME:.1f} direct put {path} {label}")
        self.used_paths.add(path)

    def write_initial_objects(self):
        for path in ["f", "a/f", "a/g", "b/f"]:
            self.write_directly(f"{self.root}/{path}")
            self.files.add(f"{self.root}/{path}")
        self.directories |= {self.root + "/a", self.root + "/b"}
        if self.random.random() < 0.3:
            self.send_call("import", self.root)

    def send_call(self, *call):
        start = time.monotonic() - START_TIME
        outcome = self.client.send_call(*call)[0]
        self.history.append(f"{start:.1f}-{time.monotonic() - START_TIME:.1f} {call} {outcome}")
        return outcome == "OK"

    def run_calls(self, end_time):
        time.sleep(self.random.uniform(0, end_time - time.monotonic()))
        choose = self.random.choice
        while time.monotonic() < end_time:
            kind = self.random.choices(["direct", "put", "mkdir", "delete", "rename"], [DIRECT_WEIGHT, 15, 8, 10, 35])[0]
            directory, source = choose(sorted(self.directories)), choose(sorted(self.files | self.directories))
            is_moved = lambda path: path == source or path.startswith(source + "/")
            if kind == "direct":
                self.write_directly(choose([*sorted(self.used_paths), f"{directory}/{choose('abc')}/h"]))
            elif kind == "put":
                path, label = f"{directory}/{choose('fgh')}", self.create_label()
                if self.send_call("put", path, label, label):
                    self.files.add(path)
            elif kind == "mkdir":
                if self.send_call("mkdir", path := f"{directory}/{choose('abc')}"):
                    self.directories.add(path)
            elif source != self.root:
                destination = f"{directory}/{choose('fgh' if source in self.files else 'abc')}"
                if kind == "rename" and (is_moved(destination) or destination in self.directories):
                    continue
                if self.send_call("delete", source) if kind == "delete" else self.send_call("rename", source, destination):
                    for paths in self.files, self.directories:
                        moved = set(filter(is_moved, paths))
                        paths -= moved
                        paths |= {destination + path[len(source):] for path in moved if kind == "rename"}
            self.used_paths |= self.files
            time.sleep(self.random.uniform(0, 2))

    def read_state(self):
        outcome, *paths = self.client.send_call("list", self.root)
        state = {} if outcome == "OK" else {"listing": outcome}
        for path in paths if outcome == "OK" else []:
            try:
                response = None if path.endswith("/") else self.cluster.gateway.send_request("GET", f"{self.root[1:]}/{path}", timeout=2)
                state[path] = "directory" if not response else response.body.decode() if response.status == 200 else "unreadable"
            except OSError:
                state[path] = "unreadable"
        return state


def run_comparison():
    seed, mismatch_count = int(sys.argv[1]), 0
    with Cluster(max_lag=f"{LAG_SECONDS}s") as cluster, ThreadPoolExecutor(SUBTREE_COUNT) as pool:
        client = JavaClient(cluster)
        for round_index, mode in enumerate(sys.argv[2:]):
            subtrees = [Subtree(cluster, client, f"r{round_index}t{index:03}", f"{seed}-{round_index}-{index}") for index in range(SUBTREE_COUNT)]
            list(pool.map(Subtree.write_initial_objects, subtrees))
            time.sleep(2 * LAG_SECONDS + 3)
            backup = cluster.start_paused_backup()
            end_time = time.monotonic() + 2.5 * LAG_SECONDS
            list(pool.map(lambda subtree: subtree.run_calls(end_time), subtrees))
            log_message("backup starts")
            backup.send_signal(signal.SIGCONT)
            backup_file = backup.communicate()[0].strip()
            log_message("backup ended")
            if mode == "converged":
                time.sleep(8 * LAG_SECONDS)
            expected = list(pool.map(Subtree.read_state, subtrees))
            log_message("the index is lost")
            cluster.replace_index()
            differences = cluster.restore_backup(backup_file)
            # A write that follows the delete of its name is listed once the restored tombstone is pruned.
            time.sleep(10 * LAG_SECONDS)
            for subtree, before, after in zip(subtrees, expected, pool.map(Subtree.read_state, subtrees)):
                after = after if after == before else subtree.read_state()
                changes = {path: (before.get(path), after.get(path)) for path in {*before, *after} if before.get(path) != after.get(path) and before.get(path) != "unreadable"}
                if changes:
                    mismatch_count += 1
                    print(f"MISMATCH {mode} {subtree.root} (old cluster, restored): {changes}", *subtree.history[4:],
                          *(line for line in differences if subtree.root[1:] in line), sep="\n    ", flush=True)
    return mismatch_count == 0


run_scenario(run_comparison)
