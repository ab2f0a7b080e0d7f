#!/usr/bin/env python3
"""boto3 calls through proxies that lose replies, beside paused and killed processes. Arguments: CLUSTER_DIRECTORY SECONDS.

Checks that each successful conditional append (put, multipart upload or rename) is in its file exactly once and each refused one is absent,
that every paged listing shows each renamed file once, and that each renamed directory has exactly one chain of successful renames.
The retries of one call go to random gateways. FAULTS=0 omits the signals."""
import collections, os, random, signal, socket, sys, threading, time, uuid
from urllib.parse import quote

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from library.gateway import Cluster

cluster, deadline = Cluster(sys.argv[1]), time.time() + float(sys.argv[2])
environment, prefix = cluster.environment, f"load-{uuid.uuid4().hex[:6]}/"
bucket, gateways = environment["LISTGUARD_BUCKET"], [cluster.create_client(index).address.split(":") for index in range(2)]
listener = socket.create_server(("127.0.0.1", int(os.environ["BASE_PORT"]) + 178))
counts, appends, renames, violations = collections.Counter(), [], [], []


def forward_bytes(source, destination, loss_probability):
    try:
        while (data := source.recv(65536)) and not (time.time() < deadline and random.random() < loss_probability):
            destination.sendall(data)
    except OSError:
        pass
    for connection in (source, destination):
        try:
            connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def accept_connections():
    while True:
        client = listener.accept()[0]
        host, port = random.choice(gateways)
        try:
            gateway = socket.create_connection((host, int(port)))
        except OSError:
            client.close()
            continue
        threading.Thread(target=forward_bytes, args=(client, gateway, 0), daemon=True).start()
        threading.Thread(target=forward_bytes, args=(gateway, client, 0.15), daemon=True).start()


threading.Thread(target=accept_connections, daemon=True).start()
s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{listener.getsockname()[1]}", region_name=environment["AWS_REGION"],
                  aws_access_key_id=environment["AWS_ACCESS_KEY_ID"], aws_secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
                  config=Config(retries={"mode": "legacy", "max_attempts": 6}, read_timeout=8, max_pool_connections=32))


def get_outcome(call):
    try:
        counts["retries"] += call()["ResponseMetadata"]["RetryAttempts"]
        return "applied"
    except ClientError as error:
        return "refused" if error.response["Error"]["Code"] in ("PreconditionFailed", "NoSuchKey", "NoSuchUpload") else "unknown"
    except Exception:
        return "unknown"


def append_value():
    key, value, kind = f"{prefix}log/{random.randrange(3)}", uuid.uuid4().hex[:10], random.choice(["put", "multipart", "rename"])
    current = s3.get_object(Bucket=bucket, Key=key)
    body, etag = current["Body"].read() + f" {value}".encode(), current["ETag"]
    if kind == "put":
        outcome = get_outcome(lambda: s3.put_object(Bucket=bucket, Key=key, Body=body, IfMatch=etag))
    elif kind == "rename":
        source = f"{prefix}temporary/{value}/file"
        s3.put_object(Bucket=bucket, Key=source, Body=body)
        outcome = get_outcome(lambda: s3.rename_object(Bucket=bucket, Key=key, RenameSource=quote(f"{bucket}/{source}"), DestinationIfMatch=etag))
    else:
        upload = dict(Bucket=bucket, Key=key, UploadId=s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"])
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
        outcome = get_outcome(lambda: s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]}, IfMatch=etag))
        if outcome != "applied":
            get_outcome(lambda: s3.abort_multipart_upload(**upload))
    appends.append((key, value, kind, outcome))
    counts[kind, outcome] += 1


def rename_directory():
    pages = s3.get_paginator(random.choice(["list_objects", "list_objects_v2"])).paginate(Bucket=bucket, Prefix=prefix + "tree/", PaginationConfig={"PageSize": 4})
    keys = [entry["Key"] for page in pages for entry in page.get("Contents", []) if entry["Size"]]
    if sorted(key.rsplit("/", 1)[1] for key in keys) != FILE_NAMES:
        violations.append(("listing", keys))
    source, destination = random.choice(keys).rsplit("/", 1)[0] + "/", f"{prefix}tree/{random.choice('abc')}/{random.choice('xy')}/{uuid.uuid4().hex[:8]}/"
    outcome = get_outcome(lambda: s3.rename_object(Bucket=bucket, Key=destination, RenameSource=quote(f"{bucket}/{source}")))
    renames.append((source, destination, outcome))
    counts["directory", outcome] += 1


def repeat_operation(operation):
    while time.time() < deadline:
        try:
            operation()
        except Exception as error:
            counts["error", error.response["Error"]["Code"] if isinstance(error, ClientError) else type(error).__name__] += 1


FILE_NAMES = sorted(f"{directory}-{file}" for directory in range(3) for file in range(3))
for name in FILE_NAMES:
    s3.put_object(Bucket=bucket, Key=f"{prefix}tree/a/x/{name[0]}/{name}", Body=b"x")
for index in range(3):
    s3.put_object(Bucket=bucket, Key=f"{prefix}log/{index}", Body=b"start")
deadline = time.time() + float(sys.argv[2])
threads = [threading.Thread(target=repeat_operation, args=(operation,)) for operation in [append_value] * 6 + [rename_directory] * 4]
for thread in threads:
    thread.start()
while os.environ.get("FAULTS") != "0" and time.time() < deadline - 20:
    time.sleep(8)
    name, is_kill = random.choice(["index-0", "index-1", "index-2", "gateway-0", "gateway-1"]), random.random() < 0.3
    cluster.send_signal(name, signal.SIGKILL if is_kill else signal.SIGSTOP)
    time.sleep(random.uniform(1, 10))
    if is_kill:
        cluster.run_command("cluster", "start", "--directory", cluster.directory)
    else:
        cluster.send_signal(name, signal.SIGCONT)
    counts["kill" if is_kill else "pause"] += 1
for thread in threads:
    thread.join()
values = {f"{prefix}log/{index}": s3.get_object(Bucket=bucket, Key=f"{prefix}log/{index}")["Body"].read().decode().split() for index in range(3)}
violations += [append for append in appends if values[append[0]].count(append[1]) not in {"applied": [1], "refused": [0], "unknown": [0, 1]}[append[3]]]
final_keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket, Prefix=prefix + "tree/")["Contents"] if entry["Size"]]
seen_directories = {source for source, _, _ in renames} | {key.rsplit("/", 1)[0] + "/" for key in final_keys}
violations += [rename for rename in renames if rename[2] != "unknown" and (rename[2] == "applied") != (rename[1] in seen_directories)]
if sorted(key.rsplit("/", 1)[1] for key in final_keys) != FILE_NAMES:
    violations.append(("final listing", final_keys))
print(dict(counts), f"{len(violations)} violations", *violations[:12], sep="\n")
sys.exit(1 if violations else 0)
