#!/usr/bin/env python3
"""A listing that starts after a page's last key gets a continuation token from a new gateway, and sends it to a gateway of
7cc3334 (OLD_LISTGUARD). The listing must continue (P74). CONTROL=1 omits the rename of a listed key."""
import os
import re
import socket
import subprocess
import tempfile
import time

from gateway_parameters import IS_CONTROL, S3Client, check_result, run_case


def run_listing(cluster, prefix):
    port = int(os.environ["BASE_PORT"]) + 181
    with open(f"{cluster.directory}/gateway-0/gateway-0.properties") as original, tempfile.NamedTemporaryFile("w") as settings:
        settings.write(re.sub(r"gateway.address=.*", f"gateway.address=127.0.0.1:{port}", original.read()))
        settings.flush()
        gateway = subprocess.Popen([os.environ["OLD_LISTGUARD"], "gateway", "--config", settings.name], stdout=subprocess.DEVNULL,
                                   stderr=subprocess.DEVNULL, env={**os.environ, **cluster.environment})
        try:
            client = cluster.create_client()
            for name in "abcd":
                client.put_object(f"{prefix}input/{name}")
            for _ in range(120):
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", port)) == 0:
                        break
                time.sleep(0.5)
            query = {"list-type": 2, "prefix": prefix + "input/", "max-keys": 1}
            last_key = client.list_page(query)[0][-1]
            if not IS_CONTROL:
                assert client.rename_object(last_key, prefix + "done").status == 200
            next_query = client.list_page({**query, "start-after": last_key})[1]
            response = S3Client(f"127.0.0.1:{port}", cluster.environment).send_request("GET", None, query=next_query)
            yield check_result("the next page from the old gateway", "200", response.summary)
        finally:
            gateway.terminate()
            gateway.wait()


run_case(run_listing, "--gateways", "1", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
