#!/usr/bin/env python3
"""A revoked `initial-admin` reads a key pair from a cluster that has lost its data, and deletes a file with it after the recovery.

Trigger: the nodes start once with empty data directories and their old cluster.incarnation.
CONTROL=1 gives them a new incarnation at that start.
"""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        cluster.gateway.put_object("orders/part-0")
        cluster.run_command("token", "create", "operator", "--admin", "/")
        cluster.run_command("token", "revoke", "initial-admin")
        wait_until(lambda: cluster.store.list_keys("orders/"), "the copy of orders/part-0")
        time.sleep(2)
        wait_until(lambda: not cluster.store.list_keys(".listguard/revocations/"), "the delete of the revocation's object")
        if cluster.run_command("token", "key-pair", "gateway", check=False).returncode == 0:
            raise SetupError("the token is not revoked")

        cluster.replace_index(new_incarnation=CONTROL)
        command = cluster.run_command("token", "key-pair", "gateway", check=False)
        if check_result("the revoked token reads a key pair", False, command.returncode == 0):
            return True

        cluster.replace_index()
        settings_file = cluster.directory / "index-0" / "index-0.properties"
        cluster.environment["LISTGUARD_TOKEN"] = cluster.run_command("token", "create", "recovery", "--admin", "/", "--config", settings_file).output.strip()
        cluster.run_command("recover", "--take-over")
        cluster.wait_until_serving()
        key_pair = dict(re.findall(r"export (\w+)=(.*)", command.output))
        client = S3Client(cluster.environment["LISTGUARD_GATEWAY_ENDPOINT"], {**cluster.environment, **key_pair})
        log_message(f"DELETE with that key pair: status {client.send_request('DELETE', 'orders/part-0').status}")
        check_result("files after the recovery", ["orders/part-0"], cluster.gateway.list_keys("orders/"))
        return False


run_scenario(run_test)
