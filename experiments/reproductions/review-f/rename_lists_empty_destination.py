#!/usr/bin/env python3
"""RenameObject moves `input/job/` to `output/job/`, where `output/` is a new name in the merged root. A listing must show
the state before or after it (P77). It shows the key `output/`, which nobody wrote, until the rename applies.
The script fails if that lasts over 1 s. CONTROL=1 renames to `output/` itself, which has no missing parent."""
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_parameters import IS_CONTROL, check_result, run_case


def run_rename(cluster, prefix):
    client = cluster.create_client()
    for round_index in range(3):
        source, destination = f"{prefix[:-1]}-{round_index}-input/job/", f"{prefix[:-1]}-{round_index}-output/"
        client.put_object(source + "part-0")
        sighting_times = []
        with ThreadPoolExecutor(1) as executor:
            rename = executor.submit(client.rename_object, source, destination + ("" if IS_CONTROL else "job/"))
            while not rename.done():
                if client.list_keys(destination) == [destination]:
                    sighting_times.append(time.monotonic())
                time.sleep(0.05)
        assert rename.result().status == 200, rename.result().body
        seconds = round(sighting_times[-1] - sighting_times[0], 1) if sighting_times else 0
        yield check_result(f"the seconds for which only {destination} was listed", "at most 1", seconds, seconds <= 1)


run_case(run_rename, "--gateways", "1", "--store-nodes", "1", "--set", "cluster.partitions=3", "--set", "node.threads=2")
