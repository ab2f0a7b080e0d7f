#!/usr/bin/env python3
"""Deletes and renames that are answered leave no line in the audit log.

MODE=refused: a token without the write right tries them. MODE=full: the audit file's device is full.
CONTROL=1 uses the admin token and a regular file.
"""
import json
from library.operations import *

MODE = os.environ.get("MODE", "refused")


def run_test():
    os.environ["INDEX_NODES"] = "1"
    with Cluster() as cluster:
        audit_file = cluster.directory / "index-0" / "audit" / "audit-0.jsonl"
        for name in "abcd":
            cluster.gateway.put_object(f"orders/{name}")
        gateway = cluster.gateway
        if MODE == "refused" and not CONTROL:
            key_pair = cluster.run_command("token", "create", "s3-reader", "--read", "/", "--key-pair").output
            gateway = S3Client(cluster.environment["LISTGUARD_GATEWAY_ENDPOINT"], {**cluster.environment, **dict(re.findall(r"export (\w+)=(.*)", key_pair))})
            cluster.environment = {**cluster.environment, "LISTGUARD_TOKEN": cluster.run_command("token", "create", "reader", "--read", "/").output.strip()}
        elif not CONTROL:
            cluster.stop_processes(["index-0"], signal.SIGTERM)
            audit_file.unlink()
            audit_file.symlink_to("/dev/full")
            cluster.start_processes()
            cluster.wait_until_serving()

        cluster.run_command("rm", "/orders/a", check=False)
        cluster.run_command("mv", "/orders/b", "/orders/e", check=False)
        log_message(f"DeleteObject: {gateway.send_request('DELETE', 'orders/c').status}")
        headers = {"x-amz-rename-source": f"{gateway.bucket}/orders/d"}
        log_message(f"RenameObject: {gateway.send_request('PUT', 'orders/f', headers=headers, query={'renameObject': ''}).status}")
        status = cluster.run_command("status", check=False)
        log_message(f"status names the audit log: {'audit' in status.output.lower()}; keys: {cluster.gateway.list_keys('orders/')}")

        events = [] if audit_file.is_symlink() else [json.loads(line) for line in audit_file.read_text().splitlines()]
        audited_paths = {event["path"] for event in events if event["operation"] in ("delete", "rename")}
        if MODE == "full" and not CONTROL:
            removed_keys = {f"orders/{name}" for name in "abcd"} - set(cluster.gateway.list_keys("orders/"))
            return check_result("removed keys without an audit line or a warning", set(), set() if "audit" in status.output.lower() else removed_keys)
        return check_result("paths without an audit line", set(), {f"/orders/{name}" for name in "abcd"} - audited_paths)


run_scenario(run_test)
