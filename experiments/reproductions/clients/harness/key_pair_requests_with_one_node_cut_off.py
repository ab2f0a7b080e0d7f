#!/usr/bin/env python3
"""The gateway must serve while one index node is cut off from its peers (P42, P56). It reads key pairs without hedging.
CONTROL=1 signs with the shared key pair, which needs no such read."""
import time
from library.gateway import IS_CONTROL, check_result, run_case
from partition_support import isolated_nodes, start_peer_proxies


def run_requests(cluster, prefix):
    client = cluster.create_client(key_pair=None if IS_CONTROL else cluster.create_key_pair("reader", "--write", "/")[1])
    client.put_object(prefix + "part-0")
    for node in range(3):
        isolated_nodes.add(node)
        time.sleep(4)  # Elections end.
        results, deadline = [], time.monotonic() + 20
        while time.monotonic() < deadline:
            start = time.monotonic()
            response = client.send_request("GET", None, query={"list-type": 2, "prefix": prefix})
            results.append((response.summary, round(time.monotonic() - start, 1)))
            time.sleep(0.5)
        isolated_nodes.clear()
        print(f"index-{node}: {len(results)} listings, slowest {max(seconds for _, seconds in results)} s")
        yield check_result(f"failed listings with index-{node} cut off", [], [result for result in results if result[0] != "200"])
        time.sleep(8)


run_case(run_requests, *start_peer_proxies())
