#!/usr/bin/env python3
"""Proxies the six links between three index nodes. Each line of stdin is a JSON list of the [sender, receiver] pairs whose bytes are held."""
import asyncio, contextlib, functools, json, os, sys

BASE_PORT, blocked_links = int(os.environ["BASE_PORT"]), []


async def copy_bytes(reader, writer, link):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(65536):
            while link in blocked_links:
                await asyncio.sleep(.02)
            writer.write(data)
            await writer.drain()


async def serve_connection(sender, receiver, reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 3 * receiver + 1)
        await asyncio.gather(copy_bytes(reader, target_writer, [sender, receiver]), copy_bytes(target_reader, writer, [receiver, sender]))


async def run_proxies():
    for sender, receiver in ((sender, receiver) for sender in range(3) for receiver in range(3) if sender != receiver):
        await asyncio.start_server(functools.partial(serve_connection, sender, receiver), "127.0.0.1", BASE_PORT + 180 + 3 * sender + receiver)
    while line := await asyncio.to_thread(sys.stdin.readline):
        blocked_links[:] = json.loads(line)
    os._exit(0)


asyncio.run(run_proxies())
