#!/usr/bin/env python3
"""A RenameObject that a gateway refuses with AccessDenied leaves no line in the audit log.

One token has no right on the source. Another may read it, and renames it into a missing directory.
CONTROL=1 gives both the read right on the source, and creates the destination's directory first.
"""
import json
from library.operations import *


def run_test():
    os.environ["INDEX_NODES"] = "1"
    with Cluster() as cluster:
        cluster.gateway.put_object("scratch/existing")
        unaudited_keys = []
        for name, can_read, parent in [("no-read-right", CONTROL, "scratch"), ("missing-parent", True, "scratch" if CONTROL else "scratch/new")]:
            key_pair = cluster.run_command("token", "create", name, *(["--read", "/orders"] if can_read else []), "--write", "/scratch", "--key-pair").output
            user = S3Client(cluster.environment["LISTGUARD_GATEWAY_ENDPOINT"], {**cluster.environment, **dict(re.findall(r"export (\w+)=(.*)", key_pair))})
            # The client reports whichever of the two parents fails to resolve first, so one attempt may be audited.
            for attempt in range(10):
                key = f"orders/{name}-{attempt}"
                cluster.gateway.put_object(key)
                response = user.send_request("PUT", f"{parent}/{name}-{attempt}", headers={"x-amz-rename-source": f"{user.bucket}/{key}"}, query={"renameObject": ""})
                if response.status != 403:
                    raise SetupError(f"RenameObject of {key} returned {response.status}")
                lines = (cluster.directory / "index-0" / "audit" / "audit-0.jsonl").read_text().splitlines()
                if not any(json.loads(line).get("path") == f"/{key}" for line in lines):
                    unaudited_keys.append(key)
        return check_result("sources of refused renames without an audit line", [], unaudited_keys)


run_scenario(run_test)
