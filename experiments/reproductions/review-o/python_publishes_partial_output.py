"""The staging directory of a running Python writer is removed between two of its files. It must publish all files or none.

The triggers are `listguard rm -r` of the directory, as for a killed writer, and an overwrite of the table whose partition it appends to.
CONTROL=1 leaves them out. It needs the package `listguard`.
"""
import listguard
from support import *


def write_two_files(stage, file_system, path, trigger):
    """Returns whether the commit has succeeded."""
    try:
        with stage(path, file_system) as output:
            file_system.pipe_file(f"{output.path}/part-0", b"new 0")
            if not CONTROL:
                trigger(output)
            file_system.pipe_file(f"{output.path}/part-1", b"new 1")
    except OSError as error:
        log_message(f"the commit failed: {error!r}")
        return False
    return True


def run_case():
    with Cluster(node_count=1) as cluster:
        file_system, bucket = connect_file_system(cluster), cluster.gateway.bucket
        cluster.gateway.put_object("first/table/part-0", b"old")
        cluster.gateway.put_object("second/table/day=1/part-0", b"old")

        def delete_staging_directory(output):
            cluster.run_command("rm", "-r", output.path.removeprefix(bucket).removesuffix("/_0/output"))

        def overwrite_table(unused):
            with listguard.stage_overwrite(f"{bucket}/second/table", file_system) as output:
                file_system.pipe_file(f"{output.path}/day=1/part-0", b"old")

        committed = write_two_files(listguard.stage_overwrite, file_system, f"{bucket}/first/table", delete_staging_directory)
        passed = check_result("contents after the overwrite", ["new 0", "new 1"] if committed else ["old"], sorted(read_files(cluster, "first/").values()))
        committed = write_two_files(listguard.stage_append, file_system, f"{bucket}/second/table/day=1", overwrite_table)
        return check_result("contents after the append", ["new 0", "new 1", "old"] if committed else ["old"], sorted(read_files(cluster, "second/").values())) and passed


run_scenario(run_case)
