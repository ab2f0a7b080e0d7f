#!/usr/bin/env python3
"""A key pair has at most the rights of gateway.token (P102, P105). If that token may read DIR/secret/public and DIR/secret
is a file, the gateway returns its bytes. CONTROL=1 grants a path that is not under the file's name."""
import os, re, socket, subprocess, tempfile, time
from library.gateway import IS_CONTROL, S3Client, check_result, run_case


def read_ancestor_file(cluster, prefix):
    cluster.create_client().put_object(prefix + "secret", b"confidential")
    granted_path = f"/{prefix}{'other' if IS_CONTROL else 'secret'}/public"
    token = cluster.run_command("token", "create", "restricted", "--gateway", "--read", granted_path, check=True).stdout.strip()
    port = int(os.environ["BASE_PORT"]) + 175
    with open(f"{cluster.directory}/gateway-0/gateway-0.properties") as original, tempfile.NamedTemporaryFile("w") as settings:
        settings.write(re.sub(r"gateway\.(token|address)=.*\n", "", original.read()) + f"gateway.token={token}\ngateway.address=127.0.0.1:{port}\n")
        settings.flush()
        with subprocess.Popen([os.environ["LISTGUARD"], "gateway", "--config", settings.name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as gateway:
            try:
                deadline = time.monotonic() + 90
                while socket.socket().connect_ex(("127.0.0.1", port)) and time.monotonic() < deadline:
                    time.sleep(0.5)
                response = S3Client(f"127.0.0.1:{port}", cluster.environment).send_request("GET", prefix + "secret")
            finally:
                gateway.terminate()
    assert response.status < 500, response.body
    yield check_result("GET without the read right", 403, (response.status, response.body), response.status == 403)


run_case(read_ancestor_file)
