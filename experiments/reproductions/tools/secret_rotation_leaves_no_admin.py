#!/usr/bin/env python3
"""The runbook's secret rotation can leave a cluster for which no command can produce a valid token.

ORDER=before (default): initial-admin is revoked in favor of a named admin token, and the secret is rotated later.
ORDER=after: it is revoked after the rotation, which the rule for the last admin allows because it counts the invalidated token.
CONTROL=1 omits the revocation. After one, the script follows the runbook's `token create --config`.
"""
from library.operations import *


def run_test():
    order = "never" if CONTROL else os.environ.get("ORDER", "before")
    with Cluster() as cluster:
        cluster.run_command("token", "create", "operations", "--admin", "/")
        if order == "before":
            cluster.run_command("token", "revoke", "initial-admin")
        cluster.stop_processes(cluster.index_names, signal.SIGTERM)
        cluster.start_processes("--set", "cluster.secret=7IDIXCF2YZ34QLCPRW6UZVF4THYK7MKHWL5OCZXM")
        cluster.environment["LISTGUARD_TOKEN"] = cluster.run_command("token", "initial", "--config", cluster.directory / "index-0/index-0.properties").output.strip()
        if order == "after":
            log_message(cluster.run_command("token", "list").output)
            cluster.run_command("token", "revoke", "initial-admin", check=False)
            time.sleep(2)
        if order != "never":
            settings_file = cluster.directory / "index-0/index-0.properties"
            cluster.environment["LISTGUARD_TOKEN"] = cluster.run_command("token", "create", "admin", "--admin", "/", "--config", settings_file, check=False).output.strip()
        return check_result("exit status of `token create`", 0, cluster.run_command("token", "create", "gateway", "--write", "/", "--gateway", check=False).returncode)


run_scenario(run_test)
