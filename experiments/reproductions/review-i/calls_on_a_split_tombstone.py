#!/usr/bin/env python3
"""Renames a merged directory with an archived file, waits until a later direct write under the old path is listed, and then changes that path.

No renamed file may be listed under the old path or lost, and the later write must follow each call.
"""
import hashlib, time
from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until

EMPTY = "FILE_OR_EMPTY_DIRECTORY"
# Each case has its calls, and the directory that must then have the later writes.
CASES = {
    "none": ([], "d"),
    "delete": ([("delete", "d", "RECURSIVE")], None),
    "delete-subdirectory": ([("delete", "d/s", "RECURSIVE"), ("delete", "d/later", "FILE")], None),
    "delete-as-empty": ([("delete", "d/s/later", "FILE"), ("delete", "d/s", EMPTY), ("delete", "d/later", "FILE"), ("delete", "d", EMPTY)], None),
    "delete-keys": ([("delete_object", "d/archived"), ("delete_object", "d/s/archived")], "d"),
    "rename": ([("rename", "d", "e")], "e"),
    "rename-and-delete": ([("rename", "d", "e"), ("delete", "e", "RECURSIVE")], None),
    "rename-twice": ([("rename", "d", "e"), ("rename", "e", "d")], "d"),
    "import": ([("import", "d")], "d"),
    "overwrite": ([("put", "d/archived", "X", 1, ""), ("delete", "d/archived", "FILE")], "d"),
    "delete-and-rename-back": ([("delete", "d", "RECURSIVE"), ("rename", "r", "d")], None),
    "swap": ([("rename", "d", "e"), ("rename", "r", "d")], "e"),
    "delete-renamed": ([("delete", "r", "RECURSIVE")], "d"),
}
NAMES = ["archived", "plain", "s/archived", "s/plain", "t/archived"]


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    bridge.require_call("configure", "archive-classes=GLACIER")

    def run_case(name):
        base, (calls, later_directory) = f"{root}/{name}", CASES[name]
        cluster.store.put_object(f"{base}/existing")
        for key in NAMES:
            cluster.store.put_object(f"{base}/d/{key}", key.encode(), {"x-amz-storage-class": "GLACIER"} if "archived" in key else None)
        time.sleep(LAG_SECONDS + 2)
        bridge.require_call("rename", f"/{base}/d", f"/{base}/r")
        time.sleep(4)
        for key in ["later", "s/later"]:
            cluster.store.put_object(f"{base}/d/{key}", b"later")
        expected, errors = {"existing", *(f"r/{key}" for key in NAMES)}, set()

        def list_files():
            return {key.lstrip("/") for key in bridge.require_call("list", f"/{base}", 1000)[::2] if not key.endswith("/")}

        def has_later_writes():
            listed = list_files()
            errors.update(f"before the calls: {key}" for key in (listed - {"d/later", "d/s/later"}) ^ expected)
            return {"d/later", "d/s/later"} <= listed

        if not wait_until(has_later_writes, 25 * LAG_SECONDS):
            errors.add("the later writes are not listed")
        statuses = [bridge.send_call(operation, *(f"/{base}/{value}" if str(value)[:1].islower() else value for value in arguments))[0] for operation, *arguments in calls]
        renamed_directory = "d" if ("rename", "r", "d") in calls else None if name == "delete-renamed" else "r"
        expected = {"existing", *(f"{renamed_directory}/{key}" for key in NAMES if renamed_directory), *(f"{later_directory}/{key}" for key in ["later", "s/later"] if later_directory)}
        for _ in range(12 * LAG_SECONDS // 2):
            errors.update(f"after the calls: {key}" for key in list_files() ^ expected)
            time.sleep(2)
        stored = {etag.strip('"') for etag in bridge.require_call("list_truth", base + "/")[1::2]}
        errors.update(f"lost {key}" for key in NAMES if renamed_directory and hashlib.md5(key.encode()).hexdigest() not in stored)
        print(name, statuses, sorted(errors), flush=True)
        return not errors

    results = map_concurrently(run_case, CASES)
    bridge.process.stdin.close()
    return all(results)


run_scenario(check_cluster, **SMALL_CLUSTER)
