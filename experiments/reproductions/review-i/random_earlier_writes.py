#!/usr/bin/env python3
"""Runs random renames, batches and deletes over direct writes that precede their directory, and compares listings with a model.

A listed file must have the model's path. A file that no call has removed must keep its bytes in the bucket. Reads CASE_COUNT and FIRST_SEED.
"""
import hashlib, os, random, time
from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS, SMALL_CLUSTER, create_root_name, map_concurrently, run_scenario

EMPTY = "FILE_OR_EMPTY_DIRECTORY"


def is_under(path, directory):
    return path == directory or path.startswith(directory + "/")


def run_case(cluster, bridge, root, seed):
    generator, base, history = random.Random(seed), f"{root}/{seed}", []
    paths = {}  # ETag -> expected path, or None after a removal
    for key in ["a/f", "a/s/f", "a/s/t/f", "a/t/f", "b/f", "b/s/f"]:
        body = f"{base} {key}".encode()
        cluster.store.put_object(f"{base}/{key}", body)
        paths[hashlib.md5(body).hexdigest()] = key
    directories, start, errors = set(), time.monotonic(), []

    def send_call(operation, *arguments):
        status = bridge.send_call(operation, *(f"/{base}/{value}" if value[:1].islower() or value[:1] == "_" else value for value in arguments))[0]
        history.append(f"{time.monotonic() - start:.0f}s {operation} {arguments} {status}")
        if status == "UNKNOWN":
            raise TimeoutError
        return status == "OK"

    def move_subtrees(moves):
        def map_path(path):
            for source in sorted(moves, key=len, reverse=True):
                if path and is_under(path, source):
                    return moves[source] + path[len(source):] if moves[source] else None
            return path
        paths.update({etag: map_path(path) for etag, path in paths.items()})
        moved = set(filter(None, map(map_path, directories)))
        directories.clear()
        directories.update(moved)

    def choose_destination():
        if generator.random() < 0.4 or not directories:
            return generator.choice(["a", "b", "c", "d"])
        return generator.choice(sorted(directories)) + "/" + generator.choice(["s", "t", "u", "f", "s", "_temporary"])

    def is_free(path):
        return path not in directories and not any(other and is_under(other, path) for other in paths.values())

    def check_listing():
        reply = bridge.require_call("list", f"/{base}", 1000)
        listed = {key.lstrip("/"): etag.strip('"') for key, etag in zip(reply[::2], reply[1::2])}
        errors.extend(f"{time.monotonic() - start:.0f}s lists {key}, expected {paths[etag]}" for key, etag in listed.items() if etag in paths and paths[etag] != key)
        return listed

    try:
        for path in ["a", "b", "a/s", "a/t", "a/s/t", "b/s"]:
            if (len(path) == 1 or generator.random() < 0.7) and send_call("mkdir", path):
                directories.add(path)
        if not {"a", "b"} <= directories:
            return "skipped"
        pause = generator.choice([0, 0, 2, 5])
        for _ in range(generator.randint(3, 9)):
            time.sleep(generator.random() * pause)
            if not directories:
                break
            choice, source, destination = generator.random(), generator.choice(sorted(directories)), choose_destination()
            live = sorted(path for path in paths.values() if path and path.rpartition("/")[0] in directories)
            if choice < 0.35:
                if is_free(destination) and send_call("rename", source, destination):
                    move_subtrees({source: destination})
            elif choice < 0.5:
                second_source = generator.choice(sorted(directories))
                second_destination = generator.choice(["", source, choose_destination()])
                if source != second_source and destination != second_destination and is_free(destination) and (second_destination in ("", source) or is_free(second_destination)):
                    if send_call("batch", source, destination, second_source, second_destination):
                        move_subtrees({source: destination, second_source: second_destination})
            elif choice < 0.7 and live:
                path = generator.choice(live)
                if bridge.send_call("put", f"/{base}/{path}", "client", 1, "")[0] == "OK":
                    move_subtrees({path: None})
                    send_call("delete", path, "FILE")
                    if generator.random() < 0.3 and send_call("mkdir", path):
                        directories.add(path)
            elif choice < 0.77 and any(paths.values()):
                path = generator.choice(sorted(filter(None, paths.values())))
                if send_call("delete_object", path):
                    move_subtrees({path: None})
            elif choice < 0.83:
                if send_call("delete", source, "RECURSIVE"):
                    move_subtrees({source: None})
            elif choice < 0.92:
                if not any(path and is_under(path, source) for path in paths.values()) and send_call("delete", source, EMPTY):
                    directories.discard(source)
            elif send_call("mkdir", destination):
                directories.add(destination)
            check_listing()
    except TimeoutError:
        return "skipped"
    for _ in range(10):
        time.sleep(LAG_SECONDS / 2)
        listed = check_listing()
    stored = {etag.strip('"') for etag in bridge.require_call("list_truth", base + "/")[1::2]}
    errors += [f"lost {path}" for etag, path in paths.items() if path and etag not in stored and bridge.send_call("get", f"/{base}/{path}") != ["OK", etag]]
    hidden = [path for path in paths.values() if path and path not in listed]
    if errors or (hidden and not any("_temporary" in line for line in history)):
        print("WRONG" if errors else "hidden", seed, errors[:2], hidden, history, flush=True)
    return "wrong" if errors else "hidden" if hidden else "right"


def check_cluster(cluster):
    bridge, root = Bridge(cluster), create_root_name()
    first_seed = int(os.environ.get("FIRST_SEED", 0))
    seeds = range(first_seed, first_seed + int(os.environ.get("CASE_COUNT", 200)))
    map_concurrently(lambda seed: cluster.store.put_object(f"{root}/{seed}/existing"), seeds)
    time.sleep(LAG_SECONDS + 2)
    bridge.require_call("configure", "lag-mode=worst-case")
    results = map_concurrently(lambda seed: time.sleep((seed - first_seed) / 15) or run_case(cluster, bridge, root, seed), seeds, len(seeds))
    print({result: results.count(result) for result in set(results)})
    bridge.process.stdin.close()
    return "wrong" not in results


run_scenario(check_cluster, **SMALL_CLUSTER)
