#!/usr/bin/env python3
"""gateway-0 is cut off for a few seconds, just after a put and a delete with a token's key pair have arrived.
Their client times out, repeats both on gateway-1, and continues. After the partition, gateway-0 applies both again.

One proxy delays gateway-0's index traffic. Another delays the client's FIN until 3 s after the partition, as TCP's retransmission backoff does.
CONTROL=1 has the same partition, but signs with the shared key pair.
"""
import threading
from library.gateway import *

BASE_PORT = int(os.environ["BASE_PORT"])
INDEX_PROXY_PORT, GATEWAY_PROXY_PORT = BASE_PORT + 198, BASE_PORT + 199
connected_event, isolated_ports = threading.Event(), set()
connected_event.set()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_bytes(source, destination, client_port, close_delay):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if client_port in isolated_ports:
                connected_event.wait()
            destination.sendall(data)
    if close_delay:
        connected_event.wait()
        time.sleep(close_delay)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def find_local_ports(pid):
    links = set()
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            links.add(os.readlink(f"/proc/{pid}/fd/{descriptor}"))
    rows = [line.split() for name in ("tcp", "tcp6") if os.path.exists(f"/proc/net/{name}") for line in open(f"/proc/net/{name}")]
    return {int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in links}


def run_proxy(port, target_port, close_delay, isolated_pids):
    listener = socket.create_server(("127.0.0.1", port))
    while True:
        source, (_, client_port) = listener.accept()
        for pid in isolated_pids:
            isolated_ports.update(find_local_ports(pid))
        try:
            destination = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            source.close()
            continue
        for connection in source, destination:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        start_thread(forward_bytes, source, destination, client_port, close_delay)
        start_thread(forward_bytes, destination, source, client_port, close_delay)


def restart_gateway_behind_proxy(cluster):
    path = f"{cluster.directory}/gateway-0/gateway-0.properties"
    with open(path) as file:
        settings = re.sub(r"index-endpoints=.*", f"index-endpoints=127.0.0.1:{INDEX_PROXY_PORT}", file.read())
    with open(path, "w") as file:
        file.write(settings)
    cluster.send_signal("gateway-0", signal.SIGKILL)
    time.sleep(1)
    result = cluster.run_command("cluster", "start", "--directory", cluster.directory)
    assert result.returncode == 0, result.stderr
    with open(path) as file:
        assert f":{INDEX_PROXY_PORT}" in file.read(), "cluster start rewrote the settings"


def run_trials(cluster, prefix):
    restart_gateway_behind_proxy(cluster)
    key_pair = None if IS_CONTROL else cluster.create_key_pair("job", "--write", "/")[1]
    first_client, second_client = cluster.create_client(0, key_pair), cluster.create_client(1, key_pair)
    for client in first_client, second_client:
        client.put_object(prefix + "warm/a")
        client.rename_object(prefix + "warm/a", prefix + "warm/b")
        client.send_request("DELETE", prefix + "warm/b")
    start_thread(run_proxy, GATEWAY_PROXY_PORT, int(first_client.address.split(":")[1]), 3, [])
    first_client.address = f"127.0.0.1:{GATEWAY_PROXY_PORT}"
    isolated_pids.append(cluster.get_pid("gateway-0"))
    for trial in range(2):
        directory = f"{prefix}{trial}/"
        second_client.put_object(directory + "report", b"old")
        isolated_ports.update(find_local_ports(isolated_pids[0]))
        time.sleep(2)
        connected_event.clear()
        start_time = time.monotonic()
        for method, key, body in ("PUT", "_temporary/part", b"rows"), ("DELETE", "report", b""):
            try:
                raise AssertionError("gateway-0 is not cut off: " + first_client.send_request(method, directory + key, body, timeout=1.5).summary)
            except TimeoutError:
                assert second_client.send_request(method, directory + key, body).status < 300
        assert second_client.rename_object(directory + "_temporary/", directory + "final/").status == 200
        second_client.put_object(directory + "report", b"new")
        connected_event.set()
        print(f"The partition lasted {time.monotonic() - start_time:.1f} s")
        time.sleep(5)
        yield check_result("keys after the partition", ["final/part", "report"], [key.removeprefix(directory) for key in second_client.list_keys(directory)])


isolated_pids = []
start_thread(run_proxy, INDEX_PROXY_PORT, BASE_PORT, 0, isolated_pids)
run_case(run_trials, "--gateways", "2", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2",
         "--set", f"node.advertised-address=127.0.0.1:{INDEX_PROXY_PORT}")
