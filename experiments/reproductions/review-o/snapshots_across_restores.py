"""Snapshots are taken between random changes. The index is lost and restored twice, with more changes after each restore.

Each snapshot must keep its exact content, and the live tree must equal the model. SEED selects the changes, and
CONVERGE=0 takes each backup while copies and deletes are still pending, which is the trigger of review-o 6.
"""
import itertools, random

from support import *

SEED = int(os.environ.get("SEED", "1"))
CONVERGE = os.environ.get("CONVERGE", "1") == "1"


class TreeModel:
    def __init__(self, cluster):
        self.cluster, self.files, self.snapshots = cluster, {}, {}
        self.random, self.numbers = random.Random(SEED), itertools.count()

    def write_file(self, key):
        self.files[key] = self.random.choice(["", "same", f"version {next(self.numbers)}", f"version {next(self.numbers)}"])
        self.cluster.gateway.put_object(key, self.files[key].encode())

    def move_keys(self, source, destination):
        """A `destination` of None removes the keys."""
        for key in [key for key in self.files if key == source or key.startswith(source + "/")]:
            content = self.files.pop(key)
            if destination:
                self.files[destination + key[len(source):]] = content

    def apply_changes(self, count):
        for _ in range(count):
            self.write_file(f"tree/d{self.random.randrange(4)}/f{next(self.numbers)}")
            key = self.random.choice(sorted(self.files))
            path = self.random.choice([key, key, key.rpartition("/")[0] if key.count("/") > 1 else key])
            change = self.random.choice(["create", "overwrite", "delete", "rename"])
            if change == "overwrite":
                self.write_file(key)
            elif change == "delete":
                self.cluster.run_command("rm", "-r", f"/{path}", quiet=True)
                self.move_keys(path, None)
            elif change == "rename":
                destination = f"{self.random.choice(['tree', 'outside'])}/r{next(self.numbers)}"
                self.cluster.run_command("mv", f"/{path}", f"/{destination}", quiet=True)
                self.move_keys(path, destination)

    def create_snapshot(self):
        name = f"s{len(self.snapshots)}"
        self.cluster.run_command("snapshot", "create", "/tree", name)
        self.snapshots[name] = {f"tree/.snapshot/{name}/{key[len('tree/'):]}": text for key, text in self.files.items() if key.startswith("tree/")}

    def check_contents(self, description):
        views = [({**read_files(self.cluster, "tree/"), **read_files(self.cluster, "outside/")}, self.files)]
        views += [(read_files(self.cluster, f"tree/.snapshot/{name}/"), expected) for name, expected in self.snapshots.items()]
        differences = [(key, expected.get(key), actual.get(key)) for actual, expected in views
                       for key in sorted({*actual, *expected}) if actual.get(key) != expected.get(key)]
        return check_result(f"(key, expected, actual) {description}", [], differences)


def run_case():
    with Cluster(node_count=1, max_lag="2s", settings={**FAST_RESTORE_SETTINGS, "reconciler.ownership-grace": "4s"}) as cluster:
        model = TreeModel(cluster)
        cluster.run_command("mkdir", "/outside")
        for index in range(16):
            model.write_file(f"tree/d{index % 4}/first{index}")
        results = []
        for restore_number in (1, 2):
            for _ in range(2):
                model.create_snapshot()
                model.apply_changes(8)
            results.append(model.check_contents(f"before backup {restore_number}"))
            if CONVERGE:
                cluster.run_command("await-converged", "/")
            location = cluster.run_command("backup", cluster.work_directory).output.strip()
            cluster.replace_index(incarnation=4711 + restore_number)
            log_message(cluster.run_command("restore", "--take-over", location, timeout=600).output)
            results.append(model.check_contents(f"after restore {restore_number}"))
            model.apply_changes(8)
            cluster.run_command("await-converged", "/")
            results.append(model.check_contents(f"after the changes that follow restore {restore_number}"))
        return all(results)


run_scenario(run_case)
