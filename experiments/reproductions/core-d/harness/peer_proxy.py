#!/usr/bin/env python3
"""Proxies the peer port of each index node in CLUSTER_DIRECTORY (the argument), at BASE_PORT + 200 + node id.

Each line of stdin is a JSON list of the [sender, receiver] pairs whose bytes are held. A connection's sender is the node that has its socket.
"""
import asyncio, contextlib, functools, json, os, pathlib, sys

BASE_PORT, blocked_links = int(os.environ["BASE_PORT"]), []


def find_sender(port):
    rows = [line.split() for name in ("tcp", "tcp6") for line in pathlib.Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if int(row[1].rpartition(":")[2], 16) == port and 200 <= int(row[2].rpartition(":")[2], 16) - BASE_PORT < 230}
    for path in pathlib.Path(sys.argv[1]).glob("index-*/pid"):
        with contextlib.suppress(OSError, IndexError):
            for descriptor in os.scandir(f"/proc/{path.read_text().split()[0]}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) in sockets:
                        return int(path.parent.name.partition("-")[2])


async def copy_bytes(reader, writer, link):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(65536):
            while link in blocked_links:
                await asyncio.sleep(.02)
            writer.write(data)
            await writer.drain()


async def serve_connection(receiver, reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 3 * receiver + 1)
        sender = await asyncio.to_thread(find_sender, writer.get_extra_info("peername")[1])
        await asyncio.gather(copy_bytes(reader, target_writer, [sender, receiver]), copy_bytes(target_reader, writer, [receiver, sender]))


async def run_proxies():
    for receiver in range(30):
        await asyncio.start_server(functools.partial(serve_connection, receiver), "127.0.0.1", BASE_PORT + 200 + receiver)
    while line := await asyncio.to_thread(sys.stdin.readline):
        blocked_links[:] = json.loads(line)
    os._exit(0)


asyncio.run(run_proxies())
