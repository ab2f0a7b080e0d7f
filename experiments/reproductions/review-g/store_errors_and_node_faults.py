#!/usr/bin/env python3
"""Renames and deletes a producer's directories under store errors, with one node paused and then killed. The producer rewrites every key after each call.

A renamed file must keep its bytes, and no DELETE may reach the store in the half lag bound after a delete's return.
Reads CLIENT_TIMEOUT_SECONDS. It needs simulator.log-requests=true.
"""
import os, signal, subprocess, threading, time
from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

FILE_COUNT = 12
CASES = [(state, call, delay) for state, call in (("merged", "rename"), ("imported", "rename"), ("merged", "delete")) for delay in range(0, 24, 3)]


def find_node_process(cluster, name):
    lines = subprocess.run(["ps", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    (process_id,) = [int(line.split()[0]) for line in lines if f"{cluster.directory}/{name}/" in line and "java" in line]
    return process_id


def check_cluster(cluster):
    bridge, roots = Bridge(cluster, int(os.environ.get("CLIENT_TIMEOUT_SECONDS", 9))), {case: create_root_name() for case in CASES}
    get_keys = lambda case: [f"{roots[case]}/in/file-{index}" for index in range(FILE_COUNT)]
    process_id = find_node_process(cluster, "index-0")
    map_concurrently(lambda key: cluster.store.put_object(key, b"first"), [key for case in CASES for key in get_keys(case)])
    time.sleep(LAG_SECONDS + 1)
    map_concurrently(lambda case: bridge.require_call("import", "/" + roots[case]), [case for case in CASES if case[0] == "imported"])
    time.sleep(LAG_SECONDS + 5)
    bridge.require_call("configure", "error-rate=0.3", "throttle-rate=0.1")
    for delay, signal_number in ((6.2, signal.SIGSTOP), (11, signal.SIGCONT), (18.2, signal.SIGKILL)):
        threading.Timer(delay, os.kill, (process_id, signal_number)).start()

    def send_case(case):
        time.sleep(case[2])
        start_time, path = time.time(), f"/{roots[case]}/in"
        status = (bridge.send_call("rename", path, f"/{roots[case]}/out") if case[1] == "rename" else bridge.send_call("delete", path, "RECURSIVE"))[0]
        return_time = time.time()
        if status == "OK":
            map_concurrently(lambda key: cluster.store.put_object(key, b"second"), get_keys(case))
        return status, start_time, return_time

    results = dict(zip(CASES, map_concurrently(send_case, CASES, len(CASES))))
    bridge.require_call("configure", "error-rate=0", "throttle-rate=0")
    time.sleep(4 * LAG_SECONDS)
    requests = cluster.read_request_log()

    def check_case(case):
        status, start_time, return_time = results[case]
        if status != "OK":
            failure_count = 0
        elif case[1] == "rename":
            failure_count = sum(map_concurrently(lambda key: bridge.send_call("read_any_node", "/" + key.replace("/in/", "/out/")) != ["OK", "first"], get_keys(case)))
        else:
            failure_count = sum(operation == "DELETE" and key in get_keys(case) and return_time < request_time < return_time + LAG_SECONDS / 2 for request_time, operation, key in requests)
        print(case, roots[case], status, f"after {return_time - start_time:.1f} s, {failure_count} failures", flush=True)
        return failure_count == 0

    return all(map_concurrently(check_case, CASES, len(CASES)))


run_scenario(check_cluster, **SMALL_CLUSTER)
