#!/usr/bin/env python3
"""A revoked `initial-admin` is valid for good after `recover`, although backup.md says that revocations are kept.

MODE=upgrade (default): the token is revoked by $PREVIOUS_LISTGUARD (7cc3334), and the cluster is then upgraded.
MODE=rewrite: this release revokes it. The ownership object is later replaced by the empty one that CHANGELOG.md and the nodes' error advise.
CONTROL=1 revokes the token after the upgrade, or leaves the object alone.
"""
from library.operations import *

MODE = os.environ.get("MODE", "upgrade")


def run_test():
    with Cluster(launcher=os.environ["PREVIOUS_LISTGUARD"] if MODE == "upgrade" else None) as cluster:
        cluster.gateway.put_object("orders/part-0")
        revoked_token = cluster.environment["LISTGUARD_TOKEN"]
        admin_token = cluster.run_command("token", "create", "operator", "--admin", "/").output.strip()

        def run_as(token, *arguments, check=True):
            cluster.environment["LISTGUARD_TOKEN"] = token
            return cluster.run_command(*arguments, check=check)

        if MODE == "rewrite" or not CONTROL:
            run_as(admin_token, "token", "revoke", "initial-admin")
        if MODE == "upgrade":
            cluster.stop_processes([*cluster.index_names, "gateway-0"], signal.SIGTERM)
            cluster.launcher = os.environ["LISTGUARD"]
            cluster.start_processes()
            if CONTROL:
                run_as(admin_token, "token", "revoke", "initial-admin")
        else:
            time.sleep(3)
            wait_until(lambda: not cluster.store.list_keys(".listguard/revocations/"), "the delete of the revocation's object")
            if not CONTROL:
                cluster.store.put_object(cluster.store.list_keys(".listguard/owners/")[0], b"")
        run_as(admin_token, "await-converged", "/")
        time.sleep(15)
        if run_as(revoked_token, "ls", "/", check=False).returncode == 0:
            raise SetupError("the token is not revoked")
        log_message(f"ownership object: {cluster.store.retry_request('GET', cluster.store.list_keys('.listguard/owners/')[0]).body}")

        cluster.replace_index()
        settings_file = cluster.directory / "index-0" / "index-0.properties"
        recovery_token = cluster.run_command("token", "create", "recovery", "--admin", "/", "--config", settings_file).output.strip()
        run_as(recovery_token, "recover", "--take-over")
        cluster.wait_until_serving()
        time.sleep(3)
        deleted = run_as(revoked_token, "rm", "-r", "/orders", check=False).returncode == 0
        return check_result("the revoked token deletes /orders after the recovery", False, deleted)


run_scenario(run_test)
