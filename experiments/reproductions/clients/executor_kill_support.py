"""Kills this driver's executors after a task commit is applied and before the executor reports the task's success."""
import os
import pathlib
import re
import signal
import socket
import threading
import time

REPLY_DELAY_SECONDS = 0.5


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_bytes(source, destination, delay_seconds):
    try:
        while data := source.recv(1 << 16):
            time.sleep(delay_seconds)
            destination.sendall(data)
    except OSError:
        pass
    destination.close()


def accept_connections(listener, endpoint):
    host, port = endpoint.split(":")
    while True:
        client, _ = listener.accept()
        node = socket.create_connection((host, int(port)))
        start_thread(forward_bytes, client, node, 0)
        start_thread(forward_bytes, node, client, REPLY_DELAY_SECONDS)


def delay_executor_replies(builder):
    """Routes the executors' index connections through proxies that delay each reply, which widens the interval to kill in."""
    addresses = []
    for index, endpoint in enumerate(os.environ["LISTGUARD_ENDPOINTS"].split(",")):
        port = int(os.environ["BASE_PORT"]) + 170 + index
        start_thread(accept_connections, socket.create_server(("127.0.0.1", port)), endpoint)
        addresses.append(f"127.0.0.1:{port}")
    # Hadoop expands the variable in each process, so the driver keeps its direct connections.
    return (builder.config("spark.hadoop.fs.listguard.endpoints", "${env.LISTGUARD_ENDPOINTS}")
            .config("spark.executorEnv.LISTGUARD_ENDPOINTS", ",".join(addresses))
            .config("spark.executorEnv.LISTGUARD_DISCOVERY", "false"))


def find_executor_pids(driver_pid):
    """In local-cluster mode the executors are child processes of the driver's JVM."""
    pids = []
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            parent_pid = int((process / "stat").read_text().rsplit(")", 1)[1].split()[1])
            if parent_pid == driver_pid and b"CoarseGrainedExecutorBackend" in (process / "cmdline").read_bytes():
                pids.append(int(process.name))
        except OSError:
            pass
    return pids


def kill_executors_after_task_commit(spark, root_uri):
    """Returns an Event that is set after the kill. It detects the task commits of the atomic and the stock v1 committer."""
    root = spark._jvm.org.apache.hadoop.fs.Path(root_uri)
    file_system = root.getFileSystem(spark._jsc.hadoopConfiguration())
    file_system.mkdirs(root)
    driver_pid = spark._jvm.java.lang.ProcessHandle.current().pid()
    killed = threading.Event()

    def has_committed_task():
        files = file_system.listFiles(root, True)
        while files.hasNext():
            if re.search(r"/0/committed/|/_temporary/0/task_", files.next().getPath().toString()):
                return True
        return False

    def wait_and_kill():
        while not has_committed_task():
            time.sleep(0.02)
        pids = find_executor_pids(driver_pid)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        print("killed executors", pids, flush=True)
        killed.set()

    start_thread(wait_and_kill)
    return killed
