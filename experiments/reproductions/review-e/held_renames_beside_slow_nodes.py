#!/usr/bin/env python3
"""Checks renames between directories, and concurrent listings, while index nodes pause for about the lock timeout of 1.5 s.

Each worker moves one file. Every listing must show each file once, in a generation between the acknowledged one and the sent one.
"""
from concurrent.futures import ThreadPoolExecutor
from library.operations import *

WORKER_COUNT = 12


def run_test():
    with Cluster(node_count=3) as cluster:
        def format_key(worker, generation):
            return f"data/{(worker + generation) % 7}/file-{worker}-{generation}"

        for key in [f"data/{index}/" for index in range(7)] + [format_key(worker, 0) for worker in range(WORKER_COUNT)]:
            cluster.gateway.put_object(key, b"" if key.endswith("/") else b"content")
        acknowledged, violations, latencies, listing_count = [0] * WORKER_COUNT, [], [], [0]
        deadline = time.monotonic() + int(os.environ.get("DURATION_SECONDS", "70"))

        def read_generations():
            found = [re.search(r"file-(\d+)-(\d+)", key) for key in cluster.gateway.list_keys("data/")]
            return [[int(match[2]) for match in found if match and int(match[1]) == worker] for worker in range(WORKER_COUNT)]

        def rename_file(worker):
            while time.monotonic() < deadline:
                generation, start_time = acknowledged[worker], time.monotonic()
                try:
                    cluster.gateway.rename_object(format_key(worker, generation), format_key(worker, generation + 1))
                    acknowledged[worker] += 1
                except SetupError as error:
                    log_message(str(error)[:300])
                    if read_generations()[worker] == [generation + 1]:
                        acknowledged[worker] += 1
                latencies.append(time.monotonic() - start_time)

        def check_listings():
            while time.monotonic() < deadline:
                earliest = list(acknowledged)
                generations = read_generations()
                listing_count[0] += 1
                violations.extend((worker, earliest[worker], found) for worker, found in enumerate(generations)
                                  if len(found) != 1 or not earliest[worker] <= found[0] <= acknowledged[worker] + 1)

        with ThreadPoolExecutor(WORKER_COUNT + 2) as pool:
            tasks = [pool.submit(rename_file, worker) for worker in range(WORKER_COUNT)] + [pool.submit(check_listings) for _ in range(2)]
            while time.monotonic() < deadline:
                process_id = cluster.get_process_id(random.choice(cluster.index_names))
                for duration in [random.uniform(1.5, 2.5), *(random.uniform(0.3, 0.9) for _ in range(5))]:
                    os.kill(process_id, signal.SIGSTOP)
                    time.sleep(duration)
                    os.kill(process_id, signal.SIGCONT)
                    time.sleep(random.choice([0.02, 0.1, 0.5]))
            for task in tasks:
                task.result()
        log_message(f"{sum(acknowledged)} renames, {listing_count[0]} listings, longest rename {max(latencies):.1f} s")
        cluster.await_convergence()
        results = [check_result("wrong listings", [], violations),
                   check_result("files in the bucket", sorted(format_key(*pair) for pair in enumerate(acknowledged)), [key for key in cluster.store.list_keys("data/") if not key.endswith("/")])]
        return all(results)


run_scenario(run_test)
