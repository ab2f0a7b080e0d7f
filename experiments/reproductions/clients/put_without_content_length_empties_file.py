#!/usr/bin/env python3
"""A PutObject with neither Content-Length nor Transfer-Encoding must be refused (S3: 411 MissingContentLength).
The gateway answers 200 and replaces the file with an empty one. CONTROL=1 sends Content-Length."""
import socket
from library.gateway import IS_CONTROL, check_result, run_case


def put_without_length(cluster, prefix):
    client, key = cluster.create_client(), prefix + "report"
    client.put_object(key, b"old content")
    target, headers = client.sign_request("PUT", key)
    headers.update({"connection": "close", **({"content-length": 11} if IS_CONTROL else {})})
    host, port = client.address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        head = f"PUT {target} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        connection.sendall(head.encode() + b"\r\nnew content")
        status = connection.recv(100).split()[1].decode()
    yield check_result(f"content after a PUT that answered {status}", b"new content" if status == "200" else b"old content",
                       client.send_request("GET", key).body)


run_case(put_without_length)
