"""A job writes its files before and after TIME, and commits later by a directory rename. The table is then deleted key by key.

`undelete --as-of TIME` must return the table of TIME. With CONTROL=1 the job commits by renaming each file.
"""
from support import *


def run_case():
    with Cluster(node_count=1) as cluster:
        cluster.gateway.put_object("warehouse/table/day=1/part-0", b"committed")
        cluster.run_command("retention", "set", "/warehouse", "--keep", "7d")
        cluster.gateway.put_object("staging/job/part-0", b"first half")
        expected, instant = read_files(cluster, "warehouse/"), get_instant()
        cluster.gateway.put_object("staging/job/part-1", b"second half")
        for suffix in ("/part-0", "/part-1") if CONTROL else ("",):
            cluster.gateway.rename_object(f"staging/job{suffix}", f"warehouse/table/day=2{suffix}")
        delete_keys(cluster, "warehouse/table/")
        cluster.run_command("undelete", "/warehouse/table", "--as-of", instant)
        return check_result("files after the undelete", expected, read_files(cluster, "warehouse/"))


run_scenario(run_case)
