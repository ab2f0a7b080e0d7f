#!/usr/bin/env python3
"""Follows the runbook on the files of `cluster configure`, with TLS: protections, a lost disk, `node replace`, a secret rotation,
and a restore with the reused settings files and a corrected `cluster.peers`. It needs boto3. Each step prints PASS or FAIL.
"""
import boto3, botocore.config, botocore.exceptions
from library.operations import *


def run_test():
    cluster = Cluster()
    setup, port, processes, results = cluster.directory, cluster.base_port, {}, []
    run_command = cluster.run_command

    def start_process(name):
        command = {"index": "server", "store": "simulator", "gateway": "gateway"}[name.split("-")[0]]
        processes[name] = subprocess.Popen([cluster.launcher, command, "--config", setup / name / f"{name}.properties"],
                                           stdout=open(setup / name / "output.log", "a"), stderr=subprocess.STDOUT, env=cluster.environment)

    def stop_processes(*names):
        for name in names:
            processes[name].kill()
            processes[name].wait()

    def wait_until_healthy():
        wait_until(lambda: (status := run_command("status", check=False)).returncode == 0 and "arning" not in status.output, "a status without warnings", 150)

    def create_gateway_client(key_pair_text):
        keys = dict(re.findall(r"export (\w+)=(.*)", key_pair_text))
        return boto3.client("s3", endpoint_url=cluster.environment["LISTGUARD_GATEWAY_ENDPOINT"], region_name="us-east-1", verify=str(setup / "index-0" / "ca.pem"),
                            aws_access_key_id=keys["AWS_ACCESS_KEY_ID"], aws_secret_access_key=keys["AWS_SECRET_ACCESS_KEY"],
                            config=botocore.config.Config(s3={"addressing_style": "path"}, retries={"max_attempts": 4}))

    def get_outcome(call, **arguments):
        try:
            response = call(Bucket=cluster.environment["LISTGUARD_BUCKET"], **arguments)
            return response["Errors"][0]["Code"] if response.get("Errors") else "OK"
        except botocore.exceptions.ClientError as error:
            return error.response["Error"]["Code"]
        except botocore.exceptions.EndpointConnectionError:
            return "no connection"

    def check(description, expected, got):
        results.append(check_result(description, expected, got))

    try:
        overrides = [text for name, value in {**SHORT_WAITS, "cluster.secret": "a" * 40}.items() for text in ["--set", f"{name}={value}"]]
        run_command("cluster", "configure", "--directory", setup, "--base-port", port, "--max-lag", "1s", "--index-hosts", "127.0.0.2,127.0.0.3,127.0.0.4",
                    "--store-hosts", "127.0.0.1", "--gateway-hosts", "127.0.0.5", *overrides)
        cluster.environment.update(re.findall(r"export (\w+)='(.*)'", (setup / "cluster.env").read_text()))
        for name in ["store-0", "index-0", "index-1", "index-2", "gateway-0"]:
            start_process(name)
        wait_until_healthy()
        client = create_gateway_client(run_command("token", "create", "job", "--write", "/", "--key-pair").output)
        wait_until(lambda: get_outcome(client.put_object, Key="warehouse/orders/a", Body=b"a") == "OK", "the gateway")
        get_outcome(client.put_object, Key="warehouse/open/a", Body=b"a")
        run_command("protect", "/warehouse/orders")
        run_command("protect", "--allow-s3-deletes", "/warehouse/open")
        check("delete", "AccessDenied", get_outcome(client.delete_object, Key="warehouse/orders/a"))
        check("delete of an absent key", "AccessDenied", get_outcome(client.delete_object, Key="warehouse/orders/b"))
        check("batch delete", "AccessDenied", get_outcome(client.delete_objects, Delete={"Objects": [{"Key": "warehouse/orders/a"}]}))
        check("conditional delete", "AccessDenied", get_outcome(client.delete_object, Key="warehouse/orders/a", IfMatch="*"))
        check("allowed delete", "OK", get_outcome(client.delete_object, Key="warehouse/open/a"))
        for key in ["warehouse/open/", "warehouse/open", "warehouse/", "warehouse/open_$folder$"]:
            log_message(f"{key}: delete {get_outcome(client.delete_object, Key=key)}, put {get_outcome(client.put_object, Key=key.rstrip('/'), Body=b'x')}")
        expected_paths = ["/warehouse/", "/warehouse/open/", "/warehouse/orders/", "/warehouse/orders/a"]
        check("protected paths", expected_paths, cluster.list_paths())

        stop_processes("index-1")
        instructions = run_command("cluster", "configure-node", "--directory", setup, "--base-port", port, "--host", "127.0.0.6").output
        start_process("index-3")
        run_command("node", "replace", 1, *instructions.split()[-2:])
        nodes = ["index-0", "index-2", "index-3"]
        stop_processes("index-0")
        shutil.rmtree(setup / "index-0" / "data")
        (setup / "index-0" / "data").mkdir()
        start_process("index-0")
        wait_until_healthy()

        stop_processes(*nodes, "gateway-0")
        for name in nodes:
            cluster.write_setting(name, "cluster.secret", "b" * 40)
            start_process(name)
        old_token = cluster.environment["LISTGUARD_TOKEN"]
        new_token = cluster.environment["LISTGUARD_TOKEN"] = run_command("token", "initial", "--config", setup / "index-0" / "index-0.properties").output.strip()
        wait_until_healthy()
        cluster.write_setting("gateway-0", "gateway.token", run_command("token", "create", "gateway", "--write", "/", "--gateway").output.strip())
        start_process("gateway-0")
        new_client = create_gateway_client(run_command("token", "create", "job2", "--write", "/", "--key-pair").output)
        wait_until(lambda: get_outcome(new_client.list_objects_v2) == "OK", "the gateway")
        check("key pair of the old secret is refused", False, get_outcome(client.list_objects_v2) == "OK")
        tokens = run_command("token", "list").output
        log_message(tokens)
        backup_file = run_command("backup", "bucket:").output.strip()
        run_command("token", "revoke", re.search(r"(\w+) +job2", tokens)[1])

        stop_processes(*nodes)
        last_settings = dict(line.split("=", 1) for line in (setup / "index-3" / "index-3.properties").read_text().splitlines() if "=" in line)
        peers = ",".join(peer for peer in last_settings["cluster.peers"].split(",") if "127.0.0.3" not in peer)
        for name in nodes:
            shutil.rmtree(setup / name / "data")
            (setup / name / "data").mkdir()
            for key, value in {"cluster.incarnation": 4242, "cluster.peers": peers, "cluster.replicas": 3}.items():
                cluster.write_setting(name, key, value)
            start_process(name)
        wait_until(lambda: run_command("token", "list", check=False).returncode == 0, "the new cluster")
        check("backup before the restore", 1, run_command("backup", "bucket:", check=False).returncode)
        log_message(run_command("restore", "--take-over", backup_file).output)
        check("await-converged at once", 0, cluster.await_convergence(check=False, timeout="90s").returncode)
        check("paths after the restore", expected_paths, [path for path in cluster.list_paths() if "lost+found" not in path])
        check("protection after the restore", 1, run_command("rm", "-r", "/warehouse", check=False).returncode)
        check("key pair that was revoked after the backup is refused", False, get_outcome(new_client.list_objects_v2) == "OK")
        check("running gateway after the restore", "OK", get_outcome(create_gateway_client(run_command("token", "key-pair", "initial-admin").output).put_object, Key="new", Body=b"x"))
        return all(results)
    finally:
        stop_processes(*processes)
        if os.environ.get("KEEP_DIRECTORY") != "1":
            shutil.rmtree(cluster.work_directory)


run_scenario(run_test)
