#!/usr/bin/env python3
"""Checks recorded rounds for linearizability against a file system model, and for answers without a quorum.

Usage: check_history.py OUTPUT_DIRECTORY [ROUND...]. A state maps a path to a file value (md5, length, metadata, etag)
or to DIRECTORY or MARKER, and "#ID" to the parent of an open stream. A call with several effects takes several steps.
"""
import collections, glob, hashlib, json, os, sys

DIRECTORY, MARKER, DONE = "directory", "marker", "done"
ABSENT = {"NOT_FOUND", "NOT_A_DIRECTORY"}
REFUSALS = ABSENT | {"ALREADY_EXISTS", "IS_A_DIRECTORY", "DIRECTORY_NOT_EMPTY", "DIRECTORY_MOVED", "PRECONDITION_FAILED", "INVALID_ARGUMENT", "400", "404", "412"}
HTTP_STATUS = {"NOT_FOUND": "404", "ALREADY_EXISTS": "412", "PRECONDITION_FAILED": "412"}
READS = {"lookup", "get", "s3_get", "wait", "list", "s3_list", "bucket"}
MAX_CONFIGURATION_COUNT = 60000


class State(dict):
    def __init__(self, entries):
        super().__init__(entries)
        self.digest, self.read_results = hash(frozenset(self.items())), {}

    def __hash__(self):
        return self.digest

    def __eq__(self, other):
        return self.digest == other.digest


def get_parent(path): return path.rpartition("/")[0]
def is_file(value): return isinstance(value, tuple)
def is_directory(state, path): return path == "" or state.get(path) in (DIRECTORY, MARKER)
def is_under(path, ancestor): return path == ancestor or path.startswith(ancestor + "/")
def is_empty(state, path): return not any(key.startswith(path + "/") for key in state)
def set_entry(state, path, value): return State({**state, path: value})
def list_ancestors(path): return [path[:index] for index, character in enumerate(path) if character == "/"]
def is_under_file(state, path): return any(is_file(state.get(ancestor)) for ancestor in list_ancestors(path))
def get_absence_errors(state, path): return ABSENT if is_under_file(state, path) else {"NOT_FOUND"}


def remove_subtree(state, path):
    if is_file(state.get(path)):
        remaining = dict(state)
        del remaining[path]
        return remaining
    return {key: value for key, value in state.items() if not is_under(value[1:] if key[0] == "#" else key, path)}


def to_value(fields, multipart=False):
    return (*fields, hashlib.md5(bytes.fromhex(fields[0])).hexdigest() + "-1" if multipart else fields[0])


def apply_put(state, call, value):
    """Returns the new state, or the set of acceptable error codes."""
    path, condition = call["path"], call["condition"]
    existing = state.get(path)
    if not is_directory(state, get_parent(path)): return get_absence_errors(state, path)
    if is_directory(state, path): return {"IS_A_DIRECTORY"}
    if condition == "match" and existing is None: return {"NOT_FOUND"}
    if condition == "match" and existing[3] != call["etag"]: return {"PRECONDITION_FAILED"}
    if condition == "absent" and existing: return {"ALREADY_EXISTS"}
    return set_entry(state, path, value)


def apply_batch(state, deletes, renames):
    """Parent paths and emptiness refer to the state before the batch."""
    errors = set()
    for path in [step[0] for step in deletes + renames] + [step[1] for step in renames]:
        if not is_directory(state, get_parent(path)): errors |= get_absence_errors(state, path)
    if errors: return errors
    origins, moved = {}, set()
    def get_origin(path): return origins[path] if path in origins else path if path in state else None
    for path, mode, *etag in deletes:
        if get_origin(path) is None: return {"NOT_FOUND"}
        if is_file(state[path]):
            if mode == "EMPTY_DIRECTORY": return {"NOT_A_DIRECTORY"}
            if etag and state[path][3] != etag[0]: return {"PRECONDITION_FAILED"}
        elif mode == "FILE": return {"IS_A_DIRECTORY"}
        elif mode != "RECURSIVE" and not is_empty(state, path): return {"DIRECTORY_NOT_EMPTY"}
        origins[path] = None
        moved.add(path)
    for source, destination, overwrite in renames:
        origin, replaced = get_origin(source), get_origin(destination)
        if origin is None: return {"NOT_FOUND"}
        if replaced is not None:
            if not overwrite: return {"ALREADY_EXISTS"}
            if source == destination: continue
            if is_file(state[origin]) != is_file(state[replaced]): return {"IS_A_DIRECTORY" if is_file(state[origin]) else "NOT_A_DIRECTORY"}
            if not is_file(state[replaced]) and not is_empty(state, replaced): return {"DIRECTORY_NOT_EMPTY"}
            moved.add(replaced)
        origins[source], origins[destination] = None, origin
        moved.add(origin)
    if any(ancestor in moved for step in renames for ancestor in list_ancestors(step[1])): return {"INVALID_ARGUMENT"}
    targets, result = {origin: path for path, origin in origins.items()}, {}
    for key, value in state.items():
        path = value[1:] if key[0] == "#" else key
        nearest = next((ancestor for ancestor in [path] + list_ancestors(path)[::-1] if ancestor in moved), None)
        if nearest is None: result[key] = value
        elif nearest in targets and key[0] != "#": result[targets[nearest] + key[len(nearest):]] = value
    return State(result)


def matches_errors(call, errors):
    return call["status"] in ({HTTP_STATUS.get(code, "400") for code in errors} if call["op"].startswith("s3_") else errors)


def list_steps(state, call, step):
    """Yields each (state, step) that can follow `step` of a mutation and agrees with its recorded status."""
    operation, status, path = call["op"], call["status"], call.get("path")
    may_apply = status in ("ok", "unknown")
    if status != "ok" and status not in REFUSALS and status != "unknown": yield state, DONE

    def finish_call(outcome, next_step=DONE):
        if isinstance(outcome, State):
            if may_apply: yield outcome, next_step
        elif matches_errors(call, outcome) or (status == "unknown" and operation.startswith("s3_")):
            # A refused gateway call removes the parents that it has created.
            yield state, remove_parents(path, "always") if operation in ("s3_put", "s3_copy", "s3_rename", "s3_put_marker") else DONE

    def create_parent(target):
        missing = next((ancestor for ancestor in list_ancestors(target) if not is_directory(state, ancestor)), None)
        if missing and missing not in state:
            # A call with an unknown outcome could otherwise create a directory any number of times.
            count = step[-1] if isinstance(step[-1], int) else 0
            if status != "unknown": yield set_entry(state, missing, DIRECTORY), step
            elif count < target.count("/"): yield set_entry(state, missing, DIRECTORY), (*step[:-1], count + 1)

    if step[0] == "remove_parent":
        _, directory, optional, following = step
        if is_directory(state, directory) and directory and state[directory] != MARKER and is_empty(state, directory):
            yield State(remove_subtree(state, directory)), ("remove_parent", get_parent(directory), optional == "always" and optional, following)
            if optional: yield state, following
        elif directory and directory not in state:
            yield state, ("remove_parent", get_parent(directory), optional or "once", following)
        else: yield state, following
        return
    def remove_parents(target, optional=False, following=DONE): return "remove_parent", get_parent(target), optional, following
    if operation in ("put", "s3_put") or step[0] == "write_copy":
        if call["parents"]: yield from create_parent(path)
        if not call["parents"] or is_directory(state, get_parent(path)) or is_under_file(state, path):
            yield from finish_call(apply_put(state, call, step[1] if step[0] == "write_copy" else to_value(call["value"], call.get("multipart"))))
    elif operation == "s3_copy":
        source = state.get(call["source"])
        if "was replaced after" in call.get("message", ""): yield state, DONE
        elif is_file(source): yield state, ("write_copy", to_value(source[:3]), 0)
        elif status == "404": yield state, DONE
    elif operation == "create":
        yield from finish_call(set_entry(state, f"#{call['stream']}", "/" + get_parent(path)) if is_directory(state, get_parent(path)) else get_absence_errors(state, path))
    elif operation == "close":
        yield from finish_call(apply_put(state, call, to_value(call["value"])) if f"#{call['stream']}" in state else {"DIRECTORY_MOVED"})
    elif operation == "direct_writes":
        parents = {ancestor: DIRECTORY for key in call["values"] for ancestor in list_ancestors(key)}
        yield State({**parents, **state, **{key: to_value(value) for key, value in call["values"].items()}}), DONE
    elif operation == "mkdir":
        yield from finish_call(get_absence_errors(state, path) if not is_directory(state, get_parent(path)) else {"ALREADY_EXISTS"} if path in state else set_entry(state, path, DIRECTORY))
    elif operation == "mkdirs":
        yield from create_parent(path + "/")
        yield from finish_call(state if is_directory(state, path) else {"NOT_A_DIRECTORY"} if is_under_file(state, path + "/") else set())
    elif operation == "s3_put_marker":
        yield from create_parent(path)
        yield from finish_call({"NOT_A_DIRECTORY"} if is_under_file(state, path + "/") else set_entry(state, path, MARKER) if is_directory(state, get_parent(path)) else set())
    elif operation == "batch":
        yield from finish_call(apply_batch(state, call["deletes"], call["renames"]))
    elif operation == "s3_delete":
        existing, etag = state.get(path), call.get("etag")
        if is_file(existing): yield from finish_call({"PRECONDITION_FAILED"} if etag and etag != existing[3] else State(remove_subtree(state, path)), remove_parents(path))
        else: yield from finish_call({"NOT_FOUND"} if etag else state, DONE if existing else remove_parents(path, "once"))
    elif operation == "s3_delete_marker":
        if not is_directory(state, path): yield from finish_call(state, remove_parents(path, "once"))
        elif is_empty(state, path):
            yield from finish_call(State(remove_subtree(state, path)), remove_parents(path))
            yield from finish_call(State(remove_subtree(state, path)), ("recreated_marker",))
        else: yield from finish_call(set_entry(state, path, DIRECTORY), remove_parents(path + "/"))
    elif operation == "s3_rename":
        source, conditional = call["source"], call["condition"] == "match"
        if not conditional: yield from create_parent(path)
        if not conditional and source not in state:
            if status in ("404", "unknown"): yield state, remove_parents(path, "always", remove_parents(source, "once"))
        elif conditional or is_directory(state, get_parent(path)) or is_under_file(state, path):
            yield from finish_call(apply_batch(state, [[path, "FILE", call["etag"]]] if conditional else [], [[source, path, call["condition"] != "absent"]]), remove_parents(source))


def list_successors(state, call, step):
    if step[0] == "recreated_marker":
        return [(state, ("remove_parent", call["path"], False, DONE))] if call["path"] in state else []
    return list(list_steps(state, call, step))


def format_entries(entries):
    texts = [text for _, text in sorted((key.encode(), text) for key, text in entries.items())]
    return texts if len(texts) <= 150 else f"{len(texts)}:{hashlib.md5(chr(10).join(texts).encode()).hexdigest()}"


def compute_read(state, call):
    """Returns the expected result of a read, or the set of acceptable error codes."""
    operation, path = call["op"], call.get("path")
    if operation == "s3_list":
        prefix, delimiter, entries = call["prefix"], call["delimiter"], {}
        parents = {get_parent(key) for key in state}
        for key, value in state.items():
            if key[0] == "#" or (value == DIRECTORY and key in parents): continue
            key += "" if is_file(value) else "/"
            if not key.startswith(prefix) or key.encode() <= call["after"].encode(): continue
            index = key.find(delimiter, len(prefix)) if delimiter else -1
            if index < 0: entries[key] = f"{key}|{value[1]}|{value[3][:6]}" if is_file(value) else key
            elif call["v2"] or key[:index + 1] != call["after"]: entries[key[:index + 1]] = key[:index + 1] + "*"
        return format_entries(entries)
    if operation == "bucket":
        objects, parents = dict(call["result"]), {get_parent(key) for key in state}
        differences = [f"missing {key}" for key, value in state.items() if (objects.get(key) not in (value[0], value[3]) if is_file(value) else key[0] != "#" and key not in parents and key + "/" not in objects)]
        differences += [f"extra {key}" for key in objects if not (is_directory(state, key[:-1]) if key.endswith("/") else is_file(state.get(key)))]
        return differences or call["result"]
    value = state.get(path) if path else DIRECTORY
    if operation == "wait": return value is not None
    if value is None: return get_absence_errors(state, path) if operation != "s3_get" else {"NOT_FOUND"}
    if operation == "lookup": return [value[3], value[1]] if is_file(value) else DIRECTORY
    if operation in ("get", "s3_get"): return list(value) if is_file(value) else {"IS_A_DIRECTORY" if operation == "get" else "NOT_FOUND"}
    if is_file(value): return "file"
    base, entries = path + "/" if path else "", {}
    for key, value in state.items():
        if key[0] != "#" and key.startswith(base + call["prefix"]):
            key = key[len(base):] + ("" if is_file(value) else "/")
            if key.encode() > call["after"].encode() and (call["recursive"] or "/" not in key[:-1]):
                entries[key] = f"{key}|{value[1]}|{value[3][:6] if call['etags'] else ''}" if is_file(value) else key
    return format_entries(entries)


def matches_read(state, call):
    if id(call) not in state.read_results:
        expected = compute_read(state, call)
        state.read_results[id(call)] = matches_errors(call, expected) and call.get("pages", 1) == 1 if isinstance(expected, set) else call["status"] == "ok" and expected == call["result"]
    return state.read_results[id(call)]


def is_checked(call):
    if call["op"] in READS: return call["status"] == "ok" or call["status"] in REFUSALS - {"400", "412"}
    return call["op"] not in ("import", "abort") and not (call["op"] == "create" and call["status"] == "unknown")


def find_violation(header, all_calls):
    """Returns None, "limit", or the first call that no order explains with the states that were possible."""
    calls = [call for call in all_calls if is_checked(call)]
    events = sorted([(call["start"], 0, index) for index, call in enumerate(calls)] + [(call["end"], 1, index) for index, call in enumerate(calls) if call["status"] != "unknown"])
    initial = {ancestor: DIRECTORY for path in header["initial"] for ancestor in list_ancestors(path)}
    initial.update({path: value if value == MARKER else to_value(value) for path, value in header["initial"].items()})
    configurations, successor_cache, states = {(State(initial), frozenset(), frozenset())}, {}, {}
    for _, is_end, index in events:
        call = calls[index]
        if not is_end:
            if call["op"] in READS: configurations = {(state, steps, reads if matches_read(state, call) else reads | {index}) for state, steps, reads in configurations}
            else: configurations = {(state, steps | {(index, ("start", 0))}, reads) for state, steps, reads in configurations}
            continue
        accepted, visited, stack = set(), set(configurations), list(configurations)
        while stack:
            configuration = state, steps, reads = stack.pop()
            if index not in reads and all(pending != index for pending, _ in steps):
                accepted.add(configuration)
                continue
            for pending, step in steps:
                if (state, pending, step) not in successor_cache:
                    successor_cache[state, pending, step] = [(states.setdefault(result, result), following) for result, following in list_successors(state, calls[pending], step)]
                for next_state, next_step in successor_cache[state, pending, step]:
                    successor = (next_state, steps - {(pending, step)} | (set() if next_step == DONE else {(pending, next_step)}), frozenset(read for read in reads if not matches_read(next_state, calls[read])))
                    if successor not in visited:
                        visited.add(successor)
                        stack.append(successor)
            if len(visited) > MAX_CONFIGURATION_COUNT: return "limit"
        if not accepted: return call, {state for state, _, _ in visited}
        configurations = accepted


def has_empty_range(call):
    """A listing that starts after every key with its prefix is empty in every state."""
    return call["op"] == "s3_list" and call["after"].encode() > call["prefix"].encode() and not call["after"].startswith(call["prefix"])


def find_answers_without_quorum(calls, faults):
    return [call for fault in faults if fault["no_quorum"] for call in calls if not has_empty_range(call)
            if fault["start"] < call["start"] and call["end"] < fault["end"] and is_checked(call) and (call["status"] == "ok" or call["status"] in REFUSALS)]


def read_records(path):
    return [json.loads(line) for line in open(path, encoding="utf-8")] if os.path.exists(path) else []


def check_directory(directory, selected_rounds):
    faults, counts, violation_count = read_records(f"{directory}/faults.log"), collections.Counter(), 0
    for text in read_records(f"{directory}/violations.log"):
        violation_count += 1
        print("VIOLATION:", text)
    for path in sorted(glob.glob(f"{directory}/r*.jsonl")):
        header, *calls = read_records(path)
        if selected_rounds and header["root"] not in selected_rounds: continue
        counts["rounds"] += 1
        for call in calls:
            counts[("read " if call["op"] in READS else "mutation ") + ("refused" if call["status"] in REFUSALS and is_checked(call) else call["status"])] += 1
        for call in find_answers_without_quorum(calls, faults) + [call for call in calls if call.get("final") and call["status"] != "ok"]:
            violation_count += 1
            print(header["root"], "UNREADABLE" if call.get("final") else "ANSWERED WITHOUT QUORUM", call)
        for _ in range(3):
            violation = find_violation(header, calls)
            if violation == "limit": counts["undecided rounds"] += 1
            if violation in (None, "limit"): break
            call, states = violation
            violation_count += 1
            print(f"{header['root']} ({header['kind']}) NOT LINEARIZABLE {str(call)[:900]}")
            if call["op"] not in READS: break
            for expected in list({str(compute_read(state, call)) for state in states})[:3]: print("    expected", expected[:700])
            calls.remove(call)
    print(dict(counts), "faults:", dict(collections.Counter(fault["fault"] for fault in faults)), "violations:", violation_count)
    return violation_count


if __name__ == "__main__":
    sys.exit(1 if check_directory(sys.argv[1], sys.argv[2:]) else 0)
