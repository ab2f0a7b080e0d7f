"""Checks that run beside direct_writer_load.py: prunes against the store's request log, and writes of a client that is paused for about its lease."""
import contextlib, hashlib, itertools, random, signal, threading, time

from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS


def observe_prunes(cluster, bridge, deadline, prune_times):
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
                prune_times[key] = time.time()
        time.sleep(.7)


def check_prunes(cluster, prune_times):
    """Returns the prunes that no LIST and HEAD preceded at least a lag bound after the first DELETE."""
    records, violations = [record for record in cluster.read_request_log() if record[2].startswith("prune/")], []
    for key, prune_time in list(prune_times.items()):
        requests = [record[:2] for record in records if record[2].startswith(key[:-4]) and key.startswith(record[2]) and record[0] <= prune_time]
        delete_time = min((when for when, operation in requests if operation == "DELETE"), default=prune_time)
        if not {"LIST", "HEAD"} <= {operation for when, operation in requests if when >= delete_time + LAG_SECONDS}:
            violations.append(f"{key} was pruned by {prune_time} after {requests}")
    return violations


def write_with_pauses(cluster, deadline, put_statuses):
    bridge, file_ids = Bridge(cluster, timeout_seconds=60), itertools.count()
    bridge.send_call("mkdir", "/lease")

    def put_files():
        while time.time() < deadline:
            path = f"/lease/{next(file_ids)}"
            put_statuses[path] = bridge.send_call("put", path, path, 1, "")[0]

    writers = [threading.Thread(target=put_files, daemon=True) for _ in range(4)]
    for writer in writers:
        writer.start()
    while time.time() < deadline:
        time.sleep(1.5)
        bridge.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(.9, 1.3) * max(15, 4 * LAG_SECONDS))
        bridge.process.send_signal(signal.SIGCONT)
    for writer in writers:
        writer.join()


def check_paused_writes(bridge, put_statuses):
    violations = []
    for path, status in list(put_statuses.items()):
        reply = bridge.send_call("get", path)
        is_present = reply == ["OK", hashlib.md5(path.encode()).hexdigest()]
        if not ((is_present and status in ("OK", "UNKNOWN")) or (reply[0] == "NOT_FOUND" and status != "OK")):
            violations.append(f"put {path} returned {status}, and its read {reply}")
    return violations
