#!/usr/bin/env python3
"""One client holds 400 GetObject streams without reading them. Other clients' 1 MiB puts and gets, and every copy, fail until it disconnects.

CONTROL=1 holds 100 streams.
"""
from library.gateway import *


def run_trials(cluster, prefix):
    client, connections = cluster.create_client(), []
    client.put_object(prefix + "large", bytes(12 * MIB))
    client.put_object(prefix + "medium", bytes(MIB))
    client.put_object(prefix + "small")
    host, port = client.address.split(":")
    for _ in range(100 if IS_CONTROL else 400):
        target, headers = client.sign_request("GET", prefix + "large")
        connection = socket.socket()
        # These two only save this machine's kernel memory.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.connect((host, int(port)))
        connection.sendall((f"GET {target} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode())
        connection.recv(12)
        connections.append(connection)
    time.sleep(int(os.environ.get("IDLE_SECONDS", 70)))
    statuses = [client.send_request("PUT", prefix + "new", bytes(MIB)).summary, client.send_request("GET", prefix + "medium").summary,
                client.send_request("PUT", prefix + "copy", headers={"x-amz-copy-source": f"{client.bucket}/{prefix}small"}).summary]
    for connection in connections:
        connection.close()
    yield check_result("PUT of 1 MiB, GET of 1 MiB, copy of 7 bytes", ["200"] * 3, statuses)


run_case(run_trials, "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
