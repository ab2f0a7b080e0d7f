"""A boto3 client whose first reply is lost."""
import os
import socket
import threading

import boto3
from botocore.config import Config


def create_boto_client(cluster, endpoint=None):
    environment = cluster.environment
    return boto3.client("s3", endpoint_url=endpoint or environment["LISTGUARD_GATEWAY_ENDPOINT"], region_name=environment["AWS_REGION"],
                        aws_access_key_id=environment["AWS_ACCESS_KEY_ID"], aws_secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
                        config=Config(retries={"mode": "standard", "max_attempts": 5}, read_timeout=300))


def start_proxy(cluster, on_first_reply, drop_reply):
    """Returns the URL of a proxy that calls on_first_reply() at the first 2xx reply, and then closes the connection if drop_reply is true."""
    host, port = cluster.environment["LISTGUARD_GATEWAY_ENDPOINT"].removeprefix("http://").split(":")
    listener = socket.create_server(("127.0.0.1", int(os.environ["BASE_PORT"]) + 179))
    first_reply = threading.Lock()

    def forward_bytes(source, destination):
        try:
            while data := source.recv(65536):
                if data.startswith(b"HTTP/1.1 2") and first_reply.acquire(blocking=False):
                    on_first_reply()
                    if drop_reply:
                        break
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept_connections():
        while True:
            client = listener.accept()[0]
            gateway = socket.create_connection((host, int(port)))
            for pair in ((client, gateway), (gateway, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"
