#!/usr/bin/env python3
"""A deleted earlier write must stay deleted if its ancestor is renamed above more than 64 pending imports. Also checks `import` of unlisted directories."""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

LAG_SECONDS, DIRECTORY_COUNT = 30, 70


def run_case(cluster, case):
    """Returns the keys that were deleted."""
    def create_directory(number):
        cluster.store.put_object(f"{case}/p/d{number}/earlier")
        cluster.gateway.put_object(f"{case}/p/d{number}/client")

    def delete_files(parent):
        for number in range(4):
            if number % 2:
                cluster.gateway.put_object(f"{case}/{parent}/d{number}/earlier")
            cluster.gateway.delete_object(f"{case}/{parent}/d{number}/earlier")

    count = 10 if case.startswith("few") else DIRECTORY_COUNT
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(create_directory, range(count)))
    cluster.gateway.rename_object(f"{case}/p/", f"{case}/q/")
    delete_files("q")
    if case.endswith("back"):
        cluster.gateway.rename_object(f"{case}/q/", f"{case}/p/")
    if case.endswith("child"):
        for number in range(4):
            cluster.gateway.rename_object(f"{case}/q/d{number}/", f"{case}/p/d{number}/")


def run_test():
    os.environ.setdefault("INDEX_NODES", "1")
    cases = ["many-away", "many-back", "many-child", "few-back"]
    with Cluster(max_lag=f"{LAG_SECONDS}s", settings={"simulator.lag-mode": "worst-case"}) as cluster, ThreadPoolExecutor(8) as pool:
        for case in cases:
            cluster.store.put_object(f"{case}/p/old")
        cluster.store.put_object("unlisted/a/b/file")
        imports = [pool.submit(cluster.run_command, "import", *arguments, check=False)
                   for arguments in (["/unlisted/a"], ["/absent"], ["--timeout", "3s", "/absent"])]
        time.sleep(LAG_SECONDS + 1)
        list(pool.map(lambda case: run_case(cluster, case), cases))
        deleted_keys = set()
        for _ in range(5):
            time.sleep(LAG_SECONDS * 0.4)
            keys = [key for key in cluster.gateway.list_keys() if key.endswith("earlier")]
            deleted_keys.update(key for key in keys if re.search("/d[0-3]/", key))
            log_message({case: sum(key.startswith(case) for key in keys) for case in cases})
        return (check_result("deleted keys that were listed", [], sorted(deleted_keys))
                & check_result("success of the imports", [True, False, False], [future.result().returncode == 0 for future in imports]))


run_scenario(run_test)
