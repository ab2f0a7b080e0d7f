"""Proxies between a Spark driver and the index nodes, which start an outage at a chosen request."""
import os
import socket
import threading
import time


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class IndexProxy:
    """Create it before the SparkSession. The JVM needs LISTGUARD_DISCOVERY=false."""

    def __init__(self):
        self.pattern, self.mode, self.duration_seconds, self.end_time, self.is_reply_pending = None, None, 0, 0, False
        addresses = []
        for index, endpoint in enumerate(os.environ["LISTGUARD_ENDPOINTS"].split(",")):
            port = int(os.environ["BASE_PORT"]) + 170 + index
            start_thread(self.accept_connections, socket.create_server(("127.0.0.1", port)), endpoint.split(":"))
            addresses.append(f"127.0.0.1:{port}")
        self.endpoints = ",".join(addresses)

    def schedule_outage(self, pattern, mode, duration_seconds):
        """mode is "before_request", "before_reply" or "after_reply", relative to the next request that contains pattern."""
        self.mode, self.duration_seconds, self.end_time, self.pattern = mode, duration_seconds, 0, pattern

    def wait_until_outage_ends(self):
        while time.monotonic() < self.end_time:
            time.sleep(0.05)

    def accept_connections(self, listener, address):
        while True:
            client, _ = listener.accept()
            node = socket.create_connection((address[0], int(address[1])))
            start_thread(self.forward_bytes, client, node, True)
            start_thread(self.forward_bytes, node, client, False)

    def forward_bytes(self, source, destination, is_request):
        try:
            while data := source.recv(1 << 16):
                is_trigger = is_request and self.pattern is not None and self.pattern in data
                # The driver sends its next request with a path only after it has the reply.
                if (is_trigger and self.mode != "after_reply") or (is_request and self.is_reply_pending and b"/case-" in data and b"/published" not in data):
                    self.end_time, self.is_reply_pending = time.monotonic() + self.duration_seconds, False
                if is_trigger:
                    self.pattern, self.is_reply_pending = None, self.mode == "after_reply"
                if not (is_trigger and self.mode == "before_reply"):
                    self.wait_until_outage_ends()
                destination.sendall(data)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
