#!/usr/bin/env python3
"""A gateway is paused with puts in flight, and their clients disconnect. After it resumes, it deletes directories that were created during the pause.

CONTROL=1 creates other directories during the pause.
"""
import itertools, threading
from library.gateway import *


def run_trials(cluster, prefix):
    client, pending_directories, stop_event = cluster.create_client(), {}, threading.Event()
    client.put_object(prefix + "keep")

    def send_puts(thread_index):
        for put_index in itertools.count():
            if stop_event.is_set():
                return
            name = f"task-{thread_index}-{put_index}"
            try:
                client.send_request("PUT", f"{prefix}{name}/part", b"rows", timeout=6)
            except TimeoutError:
                pending_directories[thread_index] = name

    threads = [threading.Thread(target=send_puts, args=[index]) for index in range(16)]
    for thread in threads:
        thread.start()
        time.sleep(0.1)
    time.sleep(2)
    cluster.send_signal("gateway-0", signal.SIGSTOP)
    try:
        stop_event.set()
        for thread in threads:
            thread.join()
        existing_text = cluster.run_command("ls", "/" + prefix).stdout
        names = [name + ("-other" if IS_CONTROL else "") for name in pending_directories.values() if not re.search(name + r"\b", existing_text)]
        # Without -p, success means that this call created the directory.
        created_names = [name for name in names[:10] if cluster.run_command("mkdir", f"/{prefix}{name}").returncode == 0]
    finally:
        cluster.send_signal("gateway-0", signal.SIGCONT)
    assert created_names, "No put was in flight before its parent's creation"
    time.sleep(6)
    keys = client.list_keys(prefix, {"delimiter": "/"})
    yield check_result(f"acknowledged directories that are missing, of {len(created_names)}", [],
                       [name for name in created_names if f"{prefix}{name}/" not in keys])


run_case(run_trials, "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
