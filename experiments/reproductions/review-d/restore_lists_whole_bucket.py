#!/usr/bin/env python3
"""`restore` and `recover` serve no client until they have listed every object of the bucket (P10, P24, P95).

The cluster has one file. The bucket has 2 billion other objects, which no client has touched.
The command must end within TIMEOUT seconds (default 240). COMMAND=recover runs that instead. CONTROL=1 has no other objects.
"""
from library.operations import *


def run_test():
    object_count = 0 if CONTROL else 2_000_000_000
    with Cluster(settings={"simulator.generated-objects": object_count}) as cluster:
        cluster.gateway.put_object("orders/part-0")
        arguments = ["recover"] if os.environ.get("COMMAND") == "recover" else ["restore", cluster.take_backup()]
        cluster.replace_index()
        start_time = time.monotonic()
        process = cluster.start_command(*arguments, "--take-over")
        threading.Thread(target=lambda: [log_message(line.strip()) for line in process.stderr], daemon=True).start()
        try:
            status = process.wait(int(os.environ.get("TIMEOUT", "240")))
        except subprocess.TimeoutExpired:
            process.kill()
            status = "still running"
        log_message(f"{arguments[0]} ran for {time.monotonic() - start_time:.0f} s")
        return check_result(f"the exit status of {arguments[0]}", 0, status)


run_scenario(run_test)
