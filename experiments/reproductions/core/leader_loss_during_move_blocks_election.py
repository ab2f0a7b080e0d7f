#!/usr/bin/env python3
"""Node 0 is killed during `node replace 2 3`, when only node 2 has the new configuration. CONTROL=1 kills it 3 s later."""
import asyncio, contextlib, struct, subprocess, threading, time
from library.replication import BASE_PORT, CONTROL, LISTGUARD, print_step, require_setup, run_case, wait_until

DELAY_SECONDS, RECORD_HEADER, CONFIGURATION_TYPE = .2, struct.Struct(">IIIBHQQ"), 2
loop = asyncio.new_event_loop()


async def copy_bytes(reader, writer, delay_seconds):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            loop.call_later(delay_seconds, lambda data=data: writer.is_closing() or writer.write(data))
    writer.close()


def start_proxy(node_id, target_port):
    """Returns an address whose requests reach target_port after DELAY_SECONDS. A reset drops the bytes in flight."""
    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(copy_bytes(reader, target_writer, DELAY_SECONDS), copy_bytes(target_reader, writer, 0))
    asyncio.run_coroutine_threadsafe(asyncio.start_server(handle_connection, "127.0.0.1", BASE_PORT + 180 + node_id), loop).result()
    return f"127.0.0.1:{BASE_PORT + 180 + node_id}"


def wait_for_new_configuration(log_directory, timeout):
    """Returns whether group 0's joint configuration entry was followed by a shorter one."""
    offset, largest_size, deadline = 0, 0, time.monotonic() + timeout
    with open(max(log_directory.glob("*.log")), "rb", buffering=0) as segment:
        while time.monotonic() < deadline:
            segment.seek(offset)
            _, size, _, record_type, group_id, _, _ = RECORD_HEADER.unpack(segment.read(RECORD_HEADER.size).ljust(RECORD_HEADER.size, b"\0"))
            offset += size
            if size == 0:
                time.sleep(.002)
            elif (record_type, group_id) == (CONFIGURATION_TYPE, 0):
                if size + 10 < largest_size:
                    return True
                largest_size = max(largest_size, size)
    return False


def check_cluster(cluster):
    threading.Thread(target=loop.run_forever, daemon=True).start()
    peers = f"0=127.0.0.1:{BASE_PORT + 1},1={start_proxy(1, BASE_PORT + 4)},2=127.0.0.1:{BASE_PORT + 7}"
    cluster.start_cluster(3, {"cluster.partitions": 2, "node.threads": 2, "index-0:cluster.peers": peers}, 0)
    new_id, address = cluster.configure_node()
    cluster.start_node(new_id)
    require_setup(wait_until(lambda: "Listening for clients" in cluster.read_log(new_id), 90), "node 3 did not start")
    is_leading = lambda: cluster.read_log(0).rfind("Leading group 0 ") > cluster.read_log(0).rfind("Stopped leading group 0 ")
    require_setup(wait_until(is_leading, 60), "node 0 does not lead group 0")
    command = subprocess.Popen([LISTGUARD, "node", "replace", "2", str(new_id), start_proxy(new_id, int(address.split(":")[1]))],
                               env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        require_setup(wait_for_new_configuration(cluster.get_node_directory(2) / "data" / "log", 90), "node 2 received no new configuration")
        time.sleep(3 if CONTROL else 0)
        cluster.stop_node(0)
        require_setup(CONTROL or is_leading(), "node 0 did not lead group 0 when it was killed")
    finally:
        command.kill()
    print_step("Killed node 0; nodes 1, 2 and 3 run")
    is_available = bool(wait_until(lambda: cluster.run_command("mkdir", "-p", "/after").returncode == 0, 45))
    print_step(f"Expected a mkdir to succeed within 45 s; got {is_available}\n" + cluster.run_command("status").stdout)
    return is_available


run_case(check_cluster)
