#!/usr/bin/env python3
"""`cluster configure` and `cluster start` sign gateway.token with a random secret, even if --set gives cluster.secret.

Trigger: --set cluster.secret=..., with which a restored cluster keeps its tokens (backup.md). CONTROL=1 omits it.
"""
from library.operations import *


def run_test():
    cluster = Cluster(settings={} if CONTROL else {"cluster.secret": "7IDIXCF2YZ34QLCPRW6UZVF4THYK7MKHWL5OCZXM"})
    with cluster:
        response = cluster.gateway.send_request("PUT", "table/part-0", b"rows")
        return check_result("the gateway's answer to a PUT", (200, b""), (response.status, response.body))


run_scenario(run_test)
