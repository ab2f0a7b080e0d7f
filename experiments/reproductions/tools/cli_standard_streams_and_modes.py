#!/usr/bin/env python3
"""Three faults of `get` and `put`. CONTROL=1 uses `cat`, a file of mode 644 and an open standard input."""
from library.operations import *


def run_test():
    with Cluster() as cluster:
        def run_shell(command):
            return subprocess.run(["bash", "-c", "umask 022; " + command, os.path.abspath(cluster.launcher)], env=cluster.environment, cwd=cluster.work_directory, text=True, capture_output=True).stdout

        cluster.gateway.put_object("table/part-0", b"rows\n")
        mode = "644" if CONTROL else "600"
        download = '"$0" cat /table/part-0' if CONTROL else '"$0" get /table/part-0 /dev/stdout'
        results = [
            check_result("a file to which `get` appends", "header\nrows\n", run_shell(f"echo header > all.csv; {download} >> all.csv; cat all.csv")),
            check_result("the mode of a replaced file", mode, run_shell(f'touch private; chmod {mode} private; "$0" get /table/part-0 private; stat -c %a private').strip()),
        ]
        run_shell('"$0" put -f - /table/part-0 ' + ("</dev/null" if CONTROL else "<&-"))
        length = int(cluster.gateway.require_success("HEAD", "table/part-0").getheader("content-length"))
        return all([*results, check_result(f"the length {length} after `put -f -` without input is 0 or unchanged", True, length in (0, 5))])


run_scenario(run_test)
