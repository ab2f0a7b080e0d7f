"""Runs short concurrent histories of S3 calls through two gateways, and searches each for a linearization.
Usage: CLUSTER_DIRECTORY=... gateway_linearizability.py SECONDS. A 503 counts as not applied; a 500 or a lost reply as unknown."""
import collections, hashlib, os, random, sys, threading, time, uuid
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from library.gateway import *

cluster = Cluster(os.environ["CLUSTER_DIRECTORY"])
clients = [cluster.create_client(index) for index in range(2)]
KEYS = ["d/a", "d/b", "e/a"]
KINDS = os.environ.get("KINDS", "put put put slow_put create replace delete delete_if get get list rename rename_new rename_directory self_copy complete").split()
INFINITY = float("inf")


def get_etag(value):
    return hashlib.md5(value.encode()).hexdigest()


def send_call(prefix, call, headers):
    client, kind, key = random.choice(clients), call["kind"], prefix + call["key"]
    body = call["value"].encode()
    if kind == "put":
        return client.send_request("PUT", key, body, headers)
    if kind == "slow_put":
        connection = client.start_request("PUT", key, len(body), headers)
        time.sleep(random.random() * 0.3)
        connection.send(body)
        return read_response(connection)
    if kind == "create":
        return client.send_request("PUT", key, body, {**headers, "if-none-match": "*"})
    if kind == "replace":
        return client.send_request("PUT", key, body, {**headers, "if-match": get_etag(call["expected"])})
    if kind == "delete":
        return client.send_request("DELETE", key, b"", headers)
    if kind == "delete_if":
        return client.send_request("DELETE", key, b"", {**headers, "if-match": get_etag(call["expected"])})
    if kind == "get":
        return client.send_request("GET", key)
    if kind == "list":
        return client.send_request("GET", None, query={"list-type": 2, "prefix": prefix})
    if kind == "self_copy":
        return client.send_request("PUT", key, b"", {**headers, "x-amz-copy-source": f"{client.bucket}/{key}", "x-amz-metadata-directive": "REPLACE"})
    if kind in ("rename", "rename_new"):
        return client.rename_object(key, prefix + call["destination"], {**headers, **({"if-none-match": "*"} if kind == "rename_new" else {})})
    if kind == "rename_directory":
        return client.rename_object(prefix + call["key"][0], prefix + ("e" if call["key"][0] == "d" else "d"), headers)


def run_call(prefix, call):
    headers, unknown = {"amz-sdk-invocation-id": str(uuid.uuid4())}, False
    call["start"], call["attempts"] = time.monotonic(), []
    for _ in range(random.choice([1, 3])):
        try:
            response = send_call(prefix, call, headers)
            status = response.status
            if status == 200 and b"<Error>" in response.body[:100]:
                status = 500
            call["message"] = response.body[-250:] if status >= 400 else ""
        except (OSError, http.client.HTTPException):
            status = 500
        call["attempts"].append(status)
        if call["kind"] not in ("get", "list") and random.random() < 0.15:
            status = 500  # The reply is discarded.
        unknown |= status == 500
        if status < 500:
            break
    call["end"], call["status"] = time.monotonic(), status
    if status >= 500:
        call["status"] = "unknown" if unknown and call["kind"] not in ("get", "list") else "refused"
        call["end"] = INFINITY if 500 in call["attempts"] else call["end"]
    elif status == 200 and call["kind"] == "get":
        call["result"] = get_etag(response.body.decode())
    elif status == 200 and call["kind"] == "list":
        call["result"] = {node.findtext("{*}Key")[len(prefix):]: node.findtext("{*}ETag").strip('"')
                          for node in ElementTree.fromstring(response.body).findall("{*}Contents") if not node.findtext("{*}Key").endswith("/")}


def apply_call(state, call):
    """Returns the allowed statuses and the next state."""
    kind, key, state = call["kind"], call["key"], dict(state)
    if kind == "get":
        return ({404} if key not in state else {200} if call.get("result") == state[key] else set()), state
    if kind == "list":
        return ({200} if call["result"] == state else set()), state
    if kind in ("replace", "delete_if", "self_copy", "rename", "rename_new") and key not in state:
        return {404, 412} if kind in ("replace", "rename_new") else {404}, state
    if (kind == "create" and key in state) or (kind in ("replace", "delete_if") and state[key] != get_etag(call["expected"])) \
            or (kind == "rename_new" and call["destination"] in state):
        return {412}, state
    if kind in ("delete", "delete_if"):
        state.pop(key, None)
        return {204}, state
    if kind in ("rename", "rename_new"):
        state[call["destination"]] = state.pop(key)
    elif kind == "rename_directory":
        source, destination = key[0], "e" if key[0] == "d" else "d"
        if not any(name[0] == source for name in state):
            return {200, 404, 400}, state
        if any(name[0] == destination for name in state):
            return {400}, state
        state = {destination + name[1:]: etag for name, etag in state.items()}
    elif kind != "self_copy":
        state[key] = get_etag(call["value"])
    return {200}, state


def is_linearizable(calls):
    calls, visited = [call for call in calls if call["status"] != "refused"], set()

    def search(remaining, state):
        position = (remaining, frozenset(state.items()))
        if not remaining:
            return True
        if position in visited:
            return False
        visited.add(position)
        first_end = min(calls[index]["end"] for index in remaining)
        for index in remaining:
            call = calls[index]
            if call["start"] <= first_end:
                statuses, next_state = apply_call(state, call)
                if (call["status"] == "unknown" or call["status"] in statuses) and search(remaining - {index}, next_state):
                    return True
                if call["status"] == "unknown" and search(remaining - {index}, state):
                    return True
        return False
    return search(frozenset(range(len(calls))), {})


counts, deadline = collections.Counter(), time.time() + float(sys.argv[1])


def run_rounds():
    while time.time() < deadline:
        prefix, calls, values = f"linearizability/{uuid.uuid4().hex[:8]}/", [], ["initial"]

        def run_calls(kinds):
            for kind in kinds:
                key, destination = random.sample(KEYS, 2)
                call = dict(kind=kind, key=key, destination=destination, value=uuid.uuid4().hex[:6], expected=random.choice(values[-3:]))
                if kind in ("put", "slow_put", "create", "replace"):
                    values.append(call["value"])
                run_call(prefix, call)
                calls.append(call)
        run_calls(["put"])
        threads = [threading.Thread(target=run_calls, args=(random.choices([k for k in KINDS if k != "complete"], k=4),)) for _ in range(4)]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        run_calls(["list", "get"])
        counts.update(f"{call['kind']} {call['status']}" for call in calls)
        counts["rounds"] += 1
        if not is_linearizable(calls):
            counts["violations"] += 1
            origin = min(call["start"] for call in calls)
            print("VIOLATION", prefix, "\n" + "\n".join(
                f"  {c['start'] - origin:.3f}-{c['end'] - origin:.3f} {c['kind']} {c['key']} {c['destination'] if c['kind'] in ('rename', 'rename_new') else ''} "
                f"value={get_etag(c['value'])[:4]} expected={get_etag(c['expected'])[:4]} {c['attempts']} {c['status']} "
                f"{re.sub('([0-9a-f]{4})[0-9a-f]{28}', lambda m: m[1], str(c.get('result', '')))} {re.findall(rb'<Message>(.*?)<', c.get('message') or b'') if c['status'] != 'refused' else ''}"
                for c in sorted(calls, key=lambda c: c["start"])), flush=True)


workers = [threading.Thread(target=run_rounds) for _ in range(3)]
[worker.start() for worker in workers], [worker.join() for worker in workers]
print(sorted(counts.items()))
