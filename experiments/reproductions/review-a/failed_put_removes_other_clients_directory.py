#!/usr/bin/env python3
"""A refused PutObject with If-Match deletes a directory that another client has just created. No fault is injected.

CONTROL=1 sends the same puts to another missing directory.
"""
import threading
from library.gateway import *


def run_trials(cluster, prefix):
    client, lost_paths, statuses = cluster.create_client(), [], set()
    client.put_object(prefix + "keep")
    for trial in range(5):
        directory, stop_event = f"{prefix}table-{trial}", threading.Event()

        def send_conditional_puts():
            while not stop_event.is_set():
                key = directory + ("-other" if IS_CONTROL else "") + "/lock"
                statuses.add(client.send_request("PUT", key, b"", {"if-match": '"0123456789abcdef0123456789abcdef"'}).summary)

        threads = [threading.Thread(target=send_conditional_puts) for _ in range(4)]
        for thread in threads:
            thread.start()
        result = cluster.run_command("mkdir", "/" + directory)  # Without -p, success means that this call created it.
        stop_event.set()
        for thread in threads:
            thread.join()
        assert result.returncode == 0, result.stderr
        if directory + "/" not in client.list_keys(prefix):
            lost_paths.append(directory)
    print("Responses to the puts:", statuses)
    yield check_result("acknowledged directories that are missing, of 5", [], lost_paths)


run_case(run_trials, "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
