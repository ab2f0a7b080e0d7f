"""A file of a table is renamed within the table after TIME. The table is then deleted key by key.

`undelete --as-of TIME` must return everything that was under the table at TIME and has been removed. CONTROL=1 omits the rename.
"""
from support import *


def run_case():
    with Cluster(node_count=1) as cluster:
        cluster.gateway.put_object("warehouse/table/part-0", b"first")
        cluster.gateway.put_object("warehouse/table/part-1", b"second")
        cluster.run_command("retention", "set", "/warehouse", "--keep", "7d")
        instant = get_instant()
        if not CONTROL:
            cluster.gateway.rename_object("warehouse/table/part-1", "warehouse/table/part-2")
        delete_keys(cluster, "warehouse/table/")
        log_message(cluster.run_command("undelete", "/warehouse/table", "--as-of", instant).output)
        return check_result("contents after the undelete", ["first", "second"], sorted(read_files(cluster, "warehouse/").values()))


run_scenario(run_case)
