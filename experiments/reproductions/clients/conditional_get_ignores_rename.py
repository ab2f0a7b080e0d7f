#!/usr/bin/env python3
"""A read must reflect an acknowledged rename (P12, P76). A renamed file keeps its older date, so a GET with
If-Modified-Since answers 304 for a replaced file. CONTROL=1 replaces the file with CopyObject."""
import time
from library.gateway import IS_CONTROL, check_result, run_case


def read_after_replacement(cluster, prefix):
    client = cluster.create_client()
    client.put_object(prefix + "next", b"new")
    time.sleep(2)
    client.put_object(prefix + "current", b"old")
    date = client.send_request("GET", prefix + "current").getheader("last-modified")
    time.sleep(2)
    response = (client.send_request("PUT", prefix + "current", headers={"x-amz-copy-source": f"{client.bucket}/{prefix}next"})
                if IS_CONTROL else client.rename_object(prefix + "next", prefix + "current"))
    assert response.status == 200, response.body
    for header, expected in [("if-modified-since", 200), ("if-unmodified-since", 412)]:
        yield check_result(header, expected, client.send_request("GET", prefix + "current", headers={header: date}).status)


run_case(read_after_replacement)
