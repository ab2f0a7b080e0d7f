#!/usr/bin/env python3
"""In `{ listguard get F /dev/stdout; echo end; } > out`, the later output overwrites the start of the download.

CONTROL=1 uses `listguard cat F`.
"""
from library.operations import *


def run_test():
    with Cluster(node_count=1) as cluster:
        cluster.gateway.put_object("rows", b"row 1\nrow 2\n")
        command = "cat /rows" if CONTROL else "get /rows /dev/stdout"
        subprocess.run(["bash", "-ec", f'{{ echo header; "$LISTGUARD" {command}; echo end; }} > out'], env=cluster.environment, cwd=cluster.work_directory, check=True)
        return check_result("the local file", "header\nrow 1\nrow 2\nend\n".split("\n"), (cluster.work_directory / "out").read_text().split("\n"))


run_scenario(run_test)
