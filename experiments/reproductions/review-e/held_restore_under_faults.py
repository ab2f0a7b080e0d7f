#!/usr/bin/env python3
"""Checks `restore --config` and `recover --config` after a revocation of initial-admin, while index nodes are paused and killed.

The model has files, deleted files, a protected path and revoked tokens. The restore's faults start when its wait ends.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *


def run_test():
    with Cluster(node_count=3) as cluster:
        def run_as(token, *arguments, check=False):
            cluster.environment["LISTGUARD_TOKEN"] = token
            return cluster.run_command(*arguments, check=check)

        def list_files():
            return [key for key in cluster.gateway.list_keys("tables/") if not key.endswith("/")]

        def run_under_faults(*arguments):
            process = cluster.start_command(*arguments)
            line = process.stderr.readline()
            log_message(line.strip())
            time.sleep(int(re.search(r"Waiting (\d+)ms", line)[1]) / 1000)
            while process.poll() is None:
                name = random.choice(cluster.index_names)
                process_id = cluster.get_process_id(name)
                if random.random() < 0.25:
                    log_message(f"killing {name}")
                    cluster.stop_processes([name])
                    cluster.start_processes(check=False)
                else:
                    log_message(f"pausing {name}")
                    os.kill(process_id, signal.SIGSTOP)
                    time.sleep(random.uniform(1, 4))
                    os.kill(process_id, signal.SIGCONT)
                time.sleep(0.4)
            output, errors = process.communicate()
            log_message(f"{arguments[0]}: exit {process.returncode} {output[:300]!r} {errors[-400:]!r}")
            return process.returncode

        initial_token = cluster.environment["LISTGUARD_TOKEN"]
        keys = sorted(f"tables/{table}/day={day}/part-{part}" for table in range(20) for day in range(8) for part in range(2))
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(cluster.gateway.put_object, keys))
            admin_token = cluster.run_command("token", "create", "operator", "--admin", "/").output.strip()
            leaked_token = cluster.run_command("token", "create", "leaked", "--admin", "/").output.strip()
            leaked_id = re.search(r"(\w+) +leaked", cluster.run_command("token", "list").output)[1]
            list(pool.map(cluster.gateway.delete_object, keys[::8]))
        keys = sorted(set(keys) - set(keys[::8]))
        backup_file = cluster.take_backup()
        run_as(initial_token, "token", "revoke", "initial-admin", check=True)
        run_as(admin_token, "token", "revoke", leaked_id, check=True)
        run_as(admin_token, "protect", "/tables/3", check=True)
        cluster.await_convergence()
        results = []
        settings_file = cluster.directory / "index-0" / "index-0.properties"
        for arguments in [("restore", backup_file), ("recover",)]:
            cluster.replace_index()
            results.append(check_result("exit status with the revoked token", 1, run_as(initial_token, *arguments, "--take-over").returncode))
            results.append(check_result("exit status", 0, run_under_faults(*arguments, "--take-over", "--config", settings_file)))
            cluster.wait_until_serving()
            results.append(check_result("listed files", keys, list_files()))
            results.append(check_result("exit statuses of revoked tokens", [1, 1], [run_as(token, "ls", "/").returncode for token in (initial_token, leaked_token)]))
            if arguments[0] == "recover":
                admin_token = cluster.run_command("token", "create", "admin", "--admin", "/", "--config", settings_file).output.strip()
            results.append(check_result("exit status of rm in a protected path", 1, run_as(admin_token, "rm", "-r", "/tables/3").returncode))
            cluster.await_convergence()
            results.append(check_result("exit status of fsck", 0, run_as(admin_token, "fsck", "/").returncode))
        return all(results)


run_scenario(run_test)
