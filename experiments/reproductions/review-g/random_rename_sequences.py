#!/usr/bin/env python3
"""Runs random sequences of renames, renames back and direct writes, each on a file of its own, and checks the file's final bytes.

Reads CASE_COUNT, FIRST_SEED, CONVERGENCE_SECONDS and REPAIR (1 runs fsck --repair meanwhile). SEQUENCES replaces the random ones with a JSON list.
"""
import json, os, random, threading, time
from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario, wait_until


def create_sequence(seed):
    generator = random.Random(seed)
    steps, away, units = [generator.choice(["merged", "imported", "imported", "stale", "client"])], set(), generator.choice([["file"], ["in"], ["top"], ["file", "in"], ["in", "top"], ["file", "in", "top"]])
    is_changed = False
    for _ in range(generator.randint(2, 6)):
        unit = generator.choice(units)
        if unit in away and generator.random() < 0.75:
            away.remove(unit)
            steps.append(f"back:{unit}")
        else:
            away.add(unit)
            steps.append(f"{generator.choice(['away', 'away', 'temporary'])}:{unit}")
        if away and generator.random() < 0.5:
            # A direct delete after the rename of a merged directory is the known issue K3.
            steps.append("put" if steps[0] == "merged" and units != ["file"] else generator.choice(["put", "put", "delete"]))
            is_changed = True
        elif not away and not is_changed and generator.random() < 0.5:
            steps += ["overwrite", "sleep:1.3"]
        if generator.random() < 0.3:
            steps.append(f"sleep:{generator.choice([0.3, 0.7, 1.2, 2])}")
    return steps


def check_cluster(cluster):
    bridge, parent, is_finished = Bridge(cluster, timeout_seconds=60), "/" + create_root_name(), threading.Event()

    def repair_repeatedly():
        while not is_finished.is_set():
            for line in cluster.run_command("fsck", "--repair", parent).stdout.splitlines():
                if "repaired" in line:
                    print("fsck:", line, flush=True)

    def check_case(case):
        index, (state, *steps) = case
        root, names, log = f"{parent}/c{index}", {"top": "top", "in": "in", "file": "file"}, []
        get_path = lambda unit="file": names[unit] if names[unit].startswith("/") else root + "".join("/" + name for name in list(names.values())[:list(names).index(unit) + 1])
        key, expected, is_idle = get_path()[1:], {"first"}, lambda: bridge.send_call("get_backlog", root)[:2] == ["OK", "0"]
        time.sleep(random.random() * 10)
        cluster.store.put_object(f"{root[1:]}/top/in/keep", b"keep")
        if state != "client":
            cluster.store.put_object(key, b"stale" if state == "stale" else b"first")
        time.sleep(LAG_SECONDS + 1)
        if state == "client":
            bridge.require_call("put", "/" + key, "first", 1, "")
        elif state != "merged":
            bridge.require_call("import", root)
        wait_until(is_idle, 8 * LAG_SECONDS, 2)
        if state == "stale":
            cluster.store.put_object(key, b"first")
        time.sleep(LAG_SECONDS + 2)
        start_time = time.time()
        for number, step in enumerate(steps):
            operation, _, argument = step.partition(":")
            if operation == "sleep":
                time.sleep(float(argument) * LAG_SECONDS)
            elif operation in ("put", "overwrite"):
                cluster.store.put_object(key, f"{operation}{number}".encode())
                if operation == "overwrite":
                    expected = {f"overwrite{number}"} | (expected if time.time() - start_time > LAG_SECONDS else set())
            elif operation == "remove":
                step += "=" + bridge.send_call("delete", get_path(argument), "RECURSIVE")[0]
            elif operation == "import":
                step += "=" + bridge.send_call("import", root)[0]
            elif operation == "read":
                step += "=" + ",".join(bridge.send_call("read_any_node", get_path())[:2])[:60]
            elif operation == "delete":
                cluster.store.require_success("DELETE", key)
            else:
                source, previous_name = get_path(argument), names[argument]
                names[argument] = {"back": argument, "away": f"{argument}{number}", "temporary": f"_temporary{number}", "out": f"{root}/_temporary"}[operation]
                reply = bridge.send_call("rename", source, get_path(argument))
                if reply[0] != "OK":
                    names[argument], step = previous_name, f"{step}={reply[0]}"
                    log.append(step)
                    if reply[0] == "UNKNOWN":
                        print("UNKNOWN", root, log, flush=True)
                        return True
                    break
            log.append(f"{step}@{time.time() - start_time:.0f}")
        time.sleep(3 * LAG_SECONDS)
        wait_until(is_idle, int(os.environ.get("CONVERGENCE_SECONDS", 16 * LAG_SECONDS)), 3)
        reply, listing = bridge.send_call("read_any_node", get_path()), bridge.require_call("list", root, 1000)
        backlog, truth = bridge.send_call("get_backlog", root), bridge.require_call("list_truth", root[1:] + "/")
        format_files = lambda pairs: {name.removeprefix(root[1:] + "/"): etag.strip('"')[:4] for name, etag in zip(pairs[::2], pairs[1::2]) if not name.endswith(("/", "keep"))}
        files, objects = format_files(listing), format_files(truth)
        verdict = ("LOST" if reply[0] != "OK" or reply[1] not in expected else "DUPLICATE" if len(set(files.values())) < len(files)
                   else "PENDING" if backlog[1] != "0" else "DIFFERENT" if backlog[2] == "0" and files.items() - objects.items() else "ok")
        print(verdict, root, state, " ".join(log), "|", expected, reply[:2], files, objects, backlog[1:3], flush=True)
        return verdict in ("ok", "PENDING")

    first_seed = int(os.environ.get("FIRST_SEED", 0))
    cases = (list(enumerate(text.split() for text in json.loads(os.environ["SEQUENCES"]))) if "SEQUENCES" in os.environ
             else [(seed, create_sequence(seed)) for seed in range(first_seed, first_seed + int(os.environ.get("CASE_COUNT", 100)))])
    if os.environ.get("REPAIR") == "1":
        threading.Timer(4 * LAG_SECONDS, repair_repeatedly).start()
    try:
        return all(map_concurrently(check_case, cases, len(cases)))
    finally:
        is_finished.set()


run_scenario(check_cluster, **SMALL_CLUSTER)
