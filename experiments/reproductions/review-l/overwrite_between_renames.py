#!/usr/bin/env python3
"""A file must have the bytes of the last direct write that was made while the file was at its key.

In a sequence, a letter renames the file "a" to that name, and a digit writes that version to the key "a" in the store.
The first check is of the final bytes. The second is that no read returns other bytes more than a lag bound after the last write.
SEQUENCES="1c 1ba b1ac b1aba" is the control.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

LAG_SECONDS = 20
SEQUENCES = os.environ.get("SEQUENCES", "1 1c 1ba b1ac b1aba ba1 ba1c ba1ba ba1bac").split()
CASES = [f"{directory_kind}/{sequence}" for directory_kind in ("imported", "merged") for sequence in SEQUENCES]


def run_sequence(cluster, case):
    """Returns the final key and the expected bytes."""
    name, expected = "a", b"version 0"
    for step in case.split("/")[1]:
        if step.isdigit():
            time.sleep(1)
            body = f"version {step}".encode()
            cluster.store.put_object(f"{case}/a", body)
            expected = body if name == "a" else expected
            time.sleep(3)
        else:
            cluster.gateway.rename_object(f"{case}/{name}", f"{case}/{step}")
            name = step
    return f"{case}/{name}", expected


def read_file(cluster, key):
    try:
        response = cluster.gateway.send_request("GET", key, timeout=4)
        return response.body if response.status == 200 else response.status
    except OSError:
        return "timeout"


def run_test():
    os.environ.setdefault("INDEX_NODES", "1")
    settings = {"simulator.lag-mode": os.environ["LAG_MODE"]} if "LAG_MODE" in os.environ else {}
    with Cluster(max_lag=f"{LAG_SECONDS}s", settings=settings) as cluster, ThreadPoolExecutor(len(CASES)) as pool:
        for case in CASES:
            cluster.store.put_object(f"{case}/a", b"version 0")
        cluster.run_command("import", "/imported")
        time.sleep(2)
        results = list(pool.map(lambda case: run_sequence(cluster, case), CASES))
        stale_keys = set()
        for delay in (LAG_SECONDS + 2, LAG_SECONDS / 2, LAG_SECONDS):
            time.sleep(delay)
            bodies = list(pool.map(lambda result: read_file(cluster, result[0]), results))
            mismatches = {key: (expected, body) for (key, expected), body in zip(results, bodies) if body != expected}
            log_message(f"expected and actual bytes: {mismatches}")
            stale_keys.update(key for key, (_, body) in mismatches.items() if isinstance(body, bytes))
        for key in mismatches:
            case = key.rsplit("/", 1)[0]
            print(case, "in the store:", {name: cluster.store.send_request("GET", name).body for name in cluster.store.list_keys(case + "/")})
        return (check_result("files with other bytes", {}, mismatches)
                & check_result("other files that were read with old bytes", [], sorted(stale_keys - set(mismatches))))


run_scenario(run_test)
