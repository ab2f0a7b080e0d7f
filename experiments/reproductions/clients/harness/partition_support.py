"""TCP proxies on the six links between three index nodes. A link holds its bytes while one of its nodes is isolated."""
import os, socket, threading, time

BASE_PORT = int(os.environ["BASE_PORT"])
isolated_nodes = set()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_bytes(source, destination, link):
    try:
        while data := source.recv(1 << 16):
            while isolated_nodes & link:
                time.sleep(0.05)
            destination.sendall(data)
    except OSError:
        pass
    try:
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def accept_connections(listener, port, link):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", port))
        except OSError:
            client.close()
            continue
        for source, destination in [(client, server), (server, client)]:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(forward_bytes, source, destination, link)


def start_peer_proxies():
    """Returns the options of `cluster start` that route the peer links through the proxies."""
    options = []
    for source in range(3):
        peers = []
        for destination in range(3):
            port = BASE_PORT + 3 * destination + 1
            if source != destination:
                listener = socket.create_server(("127.0.0.1", BASE_PORT + 80 + 3 * source + destination))
                start_thread(accept_connections, listener, port, {source, destination})
                port = listener.getsockname()[1]
            peers.append(f"{destination}=127.0.0.1:{port}")
        options += ["--set", f"index-{source}:cluster.peers={','.join(peers)}"]
    return options
