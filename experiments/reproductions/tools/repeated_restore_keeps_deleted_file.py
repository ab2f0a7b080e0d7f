#!/usr/bin/env python3
"""The rerun of an interrupted restore keeps what the first attempt wrote, although the bucket has changed.

Trigger: `restore` is killed before its last step, and a producer deletes one of its objects before the rerun.
MODE=imported (default): the rerun prints `removed`, and the file stays listed. MODE=merged: the producer instead writes a name that
a client had deleted, and every rerun fails. CONTROL=1 makes the change before the first attempt. The proxy only times the SIGKILL.
"""
from library.operations import *


def run_test():
    is_merged = os.environ.get("MODE") == "merged"
    with Cluster() as cluster:
        for key in ["landing/a", "landing/b"]:
            cluster.store.put_object(key)
        time.sleep(2)
        cluster.gateway.put_object("protected/file")
        cluster.run_command("protect", "/protected")
        if is_merged:
            cluster.gateway.put_object("landing/c")
            cluster.await_convergence("/landing")
        else:
            cluster.run_command("import", "/landing")
        backup_file = cluster.take_backup()
        if is_merged:
            cluster.gateway.delete_object("landing/c")
            cluster.await_convergence("/landing")
        cluster.replace_index()

        def change_bucket():
            cluster.store.put_object("landing/c", b"new") if is_merged else cluster.store.delete_object("landing/a")

        def kill_before_last_step(chunk):
            if b"/protected" in chunk:
                first_attempt.kill()
                first_attempt.wait()

        if CONTROL:
            change_bucket()
        TcpProxy(cluster.base_port + 50, cluster.base_port, kill_before_last_step)
        environment = cluster.environment
        cluster.environment = {**environment, "LISTGUARD_DISCOVERY": "false", "LISTGUARD_ENDPOINTS": f"127.0.0.1:{cluster.base_port + 50}"}
        first_attempt = cluster.start_command("restore", "--take-over", backup_file)
        cluster.environment = environment
        if first_attempt.wait() != -signal.SIGKILL:
            raise SetupError(f"the first attempt was not interrupted: {first_attempt.stderr.read()}")
        if not CONTROL:
            change_bucket()
        rerun = cluster.run_command("restore", "--take-over", backup_file, check=False)
        log_message(f"differences: {rerun.output.splitlines()}")
        if not check_result("exit status of the rerun", 0, rerun.returncode):
            return False
        cluster.wait_until_serving()
        return check_result("keys", ["landing/a", "landing/b", "landing/c"] if is_merged else ["landing/b"], cluster.gateway.list_keys("landing/"))


run_scenario(run_test)
