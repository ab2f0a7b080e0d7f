#!/usr/bin/env python3
"""Checks the record of direct_writer_load.py. Usage: check_record.py OUTPUT_DIRECTORY [--plant-errors]. Exits with 1 on a violation.

Each subtree has one sequential writer, so its states form a sequence. A read must match a state that was possible during its call.
"""
import collections, copy, json, math, pathlib, random, sys

# etags is None for a directory; otherwise its last element is the final version. The path may be absent before required_time.
Node = collections.namedtuple("Node", "etags required_time is_later_write", defaults=(None, 0, False))
REFUSALS = {"NOT_FOUND", "ALREADY_EXISTS", "NOT_A_DIRECTORY", "IS_A_DIRECTORY", "DIRECTORY_NOT_EMPTY", "INVALID_ARGUMENT", "PRECONDITION_FAILED", "INTERNAL"}


def is_under(path, ancestor):
    return path == ancestor or path.startswith(ancestor + "/")


def list_ancestors(path):
    """Returns the ancestors of path from its subtree root, /load/tN, downwards."""
    return [path[:index] for index, character in enumerate(path) if character == "/"][2:]


def remove_subtree(tree, root):
    return {path: value for path, value in tree.items() if not is_under(path, root)}


def move_subtree(tree, source, destination):
    return {destination + path[len(source):] if is_under(path, source) else path: value for path, value in remove_subtree(tree, destination).items()}


def apply_mutation(tree, event, lag_seconds):
    operation, path, *arguments = event["call"]
    if operation in ("put", "seed"):
        return {**dict.fromkeys(list_ancestors(path), Node()), **tree, path: Node((event["etag"],))}
    if operation == "mkdir":
        return {**tree, path: Node()}
    if operation in ("delete", "delete_object"):
        return remove_subtree(tree, path)
    if operation in ("rename", "batch"):
        for source, destination in zip(event["call"][1::2], event["call"][2::2]):
            tree = move_subtree(tree, source, destination) if destination else remove_subtree(tree, source)
        return tree
    if operation == "direct_create":
        return {**tree, path: Node((event["etag"],), event["end"] + lag_seconds + 1)}
    if operation == "direct_overwrite":
        return {**tree, path: Node((*tree[path].etags, event["etag"]))}
    if operation == "direct_reuse":
        return {**dict.fromkeys(list_ancestors(path), Node(None, math.inf, True)), **tree, path: Node((event["etag"],), math.inf, True)}
    return tree


def compare_listing(tree, root, entries, time, allowed_etags=()):
    listed = {f"{root}/{key}".rstrip("/"): None if key.endswith("/") else etag for key, etag in entries}
    keys = [key for key, _ in entries]
    differences = [] if keys == sorted(set(keys)) else ["unsorted or duplicate keys"]
    differences += [f"extra {path} {etag}" for path, etag in listed.items() if etag not in allowed_etags and (path not in tree or etag not in (tree[path].etags or [None]))]
    return differences + [f"missing {path}" for path, node in tree.items() if path != root and path not in listed and node.required_time <= time]


def compare_read(tree, event):
    node = tree.get(event["call"][1])
    if event["status"] == "OK":
        return [] if node and event["results"][0] in (node.etags or ()) else [f"read {event['results']}; expected {node}"]
    is_required = node and node.etags and len(node.etags) == 1 and node.required_time <= event["start"]
    return [f"read returned {event['status']} {event['results']}; expected {node}"] if is_required else []


def compare_final_state(tree, record):
    final, root, bucket = record["final"], record["root"], {"/" + key: etag for key, etag in record["final"]["bucket"]}
    differences = compare_listing(tree, root, final["entries"], final["start"])
    listed_paths = {f"{root}/{key}" for key, _ in final["entries"]}
    for path, node in tree.items():
        if node.etags is None:
            if bucket.pop(path + "/", None) is None and not any(other.startswith(path + "/") for other in tree):
                differences.append(f"no marker for {path}")
            continue
        if (etag := bucket.pop(path, None)) != node.etags[-1]:
            differences.append(f"bucket has {etag} at {path}; expected {node}")
        if node.is_later_write and not record["was_imported"] and path not in listed_paths:
            differences.append(f"later write {path} is not listed")
        if not node.is_later_write and final["reads"].get(path) != ["OK", node.etags[-1]]:
            differences.append(f"final read of {path} returned {final['reads'].get(path)}")
    return differences + [f"bucket has extra {path}" for path in bucket] + ([] if final["is_idle"] else [f"not converged: {final['backlog']}"])


def check_subtree(record):
    violations, states = [], [[{}, 0, math.inf]]
    for event in record["mutations"]:
        if event["status"] in REFUSALS:
            violations.append(f"{event['call']} was refused: {event['results']}")
        elif event["status"] in ("OK", "UNKNOWN"):
            # Only the last mutation of a subtree can have an unknown outcome.
            states[-1][2] = event["end"] if event["status"] == "OK" else math.inf
            states.append([apply_mutation(states[-1][0], event, record["lag_seconds"]), event["start"], math.inf])
    for event in record["reads"]:
        trees = [tree for tree, first_time, last_time in states if first_time <= event["end"] and event["start"] <= last_time]
        if event["call"][0] == "list" and event["status"] == "OK":
            # A later page asks the store again, so it may show a direct write that followed the first page.
            later_etags = {other["etag"] for other in record["mutations"] if other["call"][0].startswith("direct_") and other["end"] > event["start"]}
            results = [compare_listing(tree, record["root"], event["entries"], event["start"], later_etags if event.get("page_count") != 1 else ()) for tree in trees]
        elif event["call"][0] == "list":
            results = [[f"list returned {event['status']}"] if event["status"] in REFUSALS else []]
        else:
            results = [compare_read(tree, event) if event["status"] in ("OK", "NOT_FOUND") else [] for tree in trees]
        if all(results):
            violations.append(f"{event['start'] % 10000:.1f} to {event['end'] % 10000:.1f} {event['call']}: {min(results, key=len)}")
    return violations + min((compare_final_state(tree, record) for tree, _, last_time in states if last_time == math.inf), key=len)


def plant_error(record, kind):
    listing = random.choice([event for event in record["reads"] if event["call"][0] == "list" and event["status"] == "OK"])
    if kind == "missing file":
        listing["entries"] = [entry for entry in listing["entries"] if entry[0] != "keep"]
    elif kind == "deleted file":
        record["final"]["entries"] = min((event for event in record["reads"] if event.get("entries")), key=lambda event: event["start"])["entries"]
    elif kind == "wrong etag":
        random.choice([entry for entry in listing["entries"] if entry[1]])[1] = "0"
    elif kind == "lost object":
        record["final"]["bucket"].remove(random.choice([entry for entry in record["final"]["bucket"] if not entry[0].endswith("/")]))


def check_directory(directory):
    records = [json.loads(path.read_text()) for path in sorted(directory.glob("subtree-*.json"))]
    counts, failed_count = collections.Counter(), 0
    for record in records:
        counts.update(f"{event['call'][0]} {event['status']}" for event in record["mutations"] + record["reads"])
        if violations := check_subtree(record):
            failed_count += 1
            print(f"VIOLATION in {record['root']} (imported: {record['was_imported']}), {len(violations)} reports:", *violations[:2], *violations[2:][-3:], sep="\n  ")
            for event in (event for event in record["mutations"] if event["call"][0] != "seed"):
                print(f"    {event['start'] % 10000:.1f} to {event['end'] % 10000:.1f}", event["call"], event["status"])
        elif "--plant-errors" in sys.argv:
            for kind in ("missing file", "deleted file", "wrong etag", "lost object"):
                plant_error(changed := copy.deepcopy(record), kind)
                counts[f"planted {kind}, {'reported' if check_subtree(changed) else 'not reported'}"] += 1
    if (directory / "summary.json").exists():
        summary = json.loads((directory / "summary.json").read_text())
        counts.update("fault " + fault["kind"] for fault in summary["faults"])
        for probe in summary["probes"]:
            if any(probe["node"] in fault["nodes_without_quorum"] and fault["start"] < probe["start"] and probe["end"] < fault["end"] for fault in summary["faults"]):
                counts["probe without a quorum " + probe["status"]] += 1
                failed_count += probe["status"] in REFUSALS | {"OK"}
            if probe["status"] != "UNKNOWN" and (probe["status"] == "OK") != (probe["name"] in summary["probe_names"]):
                print("VIOLATION: the final listing contradicts", probe)
                failed_count += 1
        counts.update(["prune"] * summary["prune_count"] + ["paused put " + status for status in summary["put_statuses"].values()])
        for violation in summary["violations"]:
            print("VIOLATION:", violation)
            failed_count += 1
        print("Staging objects left:", len(summary["staging_keys"]))
    print(len(records), "subtrees,", failed_count, "failed;", dict(sorted(counts.items())))
    return 2 if not records else int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(check_directory(pathlib.Path(sys.argv[1])))
