"""The block of stage_overwrite creates a directory marker, as pyarrow's S3FileSystem does, and writes no file. The table must stay.

CONTROL=1 creates no marker. It needs the package `listguard`.
"""
import listguard
from support import *


def run_case():
    with Cluster(node_count=1) as cluster:
        bucket = cluster.gateway.bucket
        cluster.gateway.put_object("warehouse/table/part-0", b"old")
        try:
            with listguard.stage_overwrite(f"{bucket}/warehouse/table", connect_file_system(cluster)) as output:
                if not CONTROL:
                    cluster.gateway.put_object(output.path.removeprefix(f"{bucket}/") + "/", b"")
        except FileNotFoundError as error:
            log_message(f"the commit failed: {error}")
        return check_result("files after the block", {"warehouse/table/part-0": "old"}, read_files(cluster, "warehouse/"))


run_scenario(run_case)
