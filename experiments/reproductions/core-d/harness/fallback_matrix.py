#!/usr/bin/env python3
"""Renames a producer's file that is copied in parts, reuses its old key, and renames it again. The file must keep its bytes and metadata throughout.

Runs on the simulator, or with STORE=minio on MinIO. It avoids the triggers of the known issues K3, simulation 5 and review-g 4.
"""
import collections, hashlib, itertools, os, pathlib, re, sys, time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from library.bridge import Bridge
from cluster_parameters import LAG_SECONDS, create_root_name, map_concurrently, run_scenario, start_minio, wait_until

PART_SIZE = 5 << 20
Case = collections.namedtuple("Case", "state unit action sequel upload")
CASES = [case for case in itertools.starmap(Case, itertools.product(("merged", "imported"), ("file", "directory"), ("overwrite", "delete", "none"),
                                                                    ("none", "back", "back-third"), os.environ.get("UPLOADS", "single,multipart").split(",")))
         if case[:3] != ("merged", "directory", "delete") and (case.action, case.sequel) != ("none", "none")]


def upload_object(store, key, body, is_multipart):
    headers = {"x-amz-meta-label": "first", "content-type": "text/csv"}
    if not is_multipart:
        return store.put_object(key, body, headers)
    upload_id = re.search(rb"<UploadId>(.*?)<", store.require_success("POST", key, headers=headers, query={"uploads": ""}).body)[1].decode()
    etags = [store.require_success("PUT", key, part, query={"uploadId": upload_id, "partNumber": number}).headers["etag"] for number, part in enumerate((body[:PART_SIZE + 7], body[PART_SIZE + 7:]), 1)]
    parts = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>" for number, etag in enumerate(etags, 1))
    store.require_success("POST", key, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), query={"uploadId": upload_id})


def check_cluster(cluster):
    bridge, body = Bridge(cluster, timeout_seconds=60), os.urandom(PART_SIZE + 1000)
    digest = hashlib.md5(body).hexdigest()

    def check_case(case):
        root, errors = "/" + create_root_name(), []
        is_idle = lambda: (reply := bridge.send_call("get_backlog", root))[0] == "OK" and int(reply[1]) <= int(reply[2])

        def check_file(step, path):
            reply, head = bridge.send_call("get", path), cluster.gateway.send_request("HEAD", path[1:], timeout=150)
            if reply != ["OK", digest] or head.headers.get("x-amz-meta-label") != "first" or head.headers.get("content-type") != "text/csv":
                errors.append((time.strftime("%H:%M:%S"), step, reply, head.status, head.headers.get("x-amz-meta-label")))

        upload_object(cluster.store, f"{root[1:]}/in/file", body, case.upload == "multipart")
        for name in ("in/keep", "queue/keep"):
            cluster.store.put_object(f"{root[1:]}/{name}")
        if case.state == "imported":
            wait_until(lambda: bridge.send_call("import", root)[0] == "OK", 2 * LAG_SECONDS + 30)
        time.sleep(2 * LAG_SECONDS)
        wait_until(is_idle, 60)
        source, suffix = (f"{root}/in/file", "") if case.unit == "file" else (f"{root}/in", "/file")
        bridge.require_call("rename", source, path := f"{root}/queue/claimed")
        if case.action != "none":
            cluster.store.require_success(*(("DELETE", f"{root[1:]}/in/file") if case.action == "delete" else ("PUT", f"{root[1:]}/in/file", b"second")))
        check_file("renamed", path + suffix)
        for destination in {"none": [], "back": [source], "back-third": [source, f"{root}/third"]}[case.sequel]:
            bridge.require_call("rename", path, path := destination)
            check_file(destination, path + suffix)
        for _ in range(4):
            time.sleep(LAG_SECONDS)
            check_file("converging", path + suffix)
        if not wait_until(is_idle, 16 * LAG_SECONDS + 60, 3):
            errors.append(bridge.send_call("get_backlog", root))
        check_file("idle", path + suffix)
        is_blocked = (case.action, case.sequel) == ("overwrite", "back")
        stored = cluster.store.send_request("GET", (path + suffix)[1:])
        if not is_blocked and (stored.body != body or stored.headers.get("x-amz-meta-label") != "first"):
            errors.append(("bucket", stored.status, len(stored.body), bridge.send_call("get_backlog", root)))
        if case.action == "overwrite" and cluster.store.send_request("GET", f"{root[1:]}/in/file").body != b"second":
            errors.append("the later write has left its key")
        if errors:
            print("VIOLATION", root, case, errors, flush=True)
        return not errors

    results = map_concurrently(check_case, CASES, 32)
    print(f"{sum(results)} of {len(results)} cases passed")
    bridge.process.stdin.close()
    return all(results)


settings = ["store.longest-request=3s", "cluster.partitions=3", "node.threads=2", "reconciler.max-single-copy-size=5MiB"]
if os.environ.get("STORE") == "minio":
    os.environ["EXTERNAL_STORE"] = "1"
    with start_minio() as store_settings:
        run_scenario(check_cluster, f"{LAG_SECONDS}s", settings + store_settings, ["--store-nodes", "0"])
run_scenario(check_cluster, f"{LAG_SECONDS}s", settings, ["--store-nodes", "1"])
