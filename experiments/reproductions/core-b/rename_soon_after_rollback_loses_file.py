#!/usr/bin/env python3
"""A directory is renamed and renamed back, a producer overwrites its file, and it is renamed again 0.9 L after the rollback.

The renamed file must have the new bytes. CONTROL=1 omits the first two renames.
"""
import time
from library.bridge import Bridge
from cluster_parameters import IS_CONTROL, LAG_SECONDS, SMALL_CLUSTER, SetupError, create_root_name, map_concurrently, run_scenario


def check_cluster(cluster):
    bridge = Bridge(cluster)

    def rename_directory(root, source, destination):
        if bridge.send_call("rename", f"/{root}/{source}", f"/{root}/{destination}") != ["OK"]:
            raise SetupError(f"the rename of {source} failed")

    def check_directory(is_imported):
        root = create_root_name()
        cluster.store.put_object(f"{root}/a/file", b"first")
        time.sleep(2 * LAG_SECONDS)
        if is_imported:
            cluster.require_command("import", f"/{root}")
        if not IS_CONTROL:
            rename_directory(root, "a", "b")
            rename_directory(root, "b", "a")
        time.sleep(0.45 * LAG_SECONDS)
        cluster.store.put_object(f"{root}/a/file", b"second")
        time.sleep(0.45 * LAG_SECONDS)
        rename_directory(root, "a", "c")
        time.sleep(6 * LAG_SECONDS)
        reply = bridge.send_call("read", f"/{root}/c/file")
        print(f"imported={is_imported} read={reply} listing={bridge.require_call('list', f'/{root}', 1000)[::2]} bucket={cluster.store.list_keys(root)}")
        return reply == ["OK", "second"]

    results = map_concurrently(check_directory, [True, True, False, False])
    bridge.process.stdin.close()
    return all(results)


run_scenario(check_cluster, **SMALL_CLUSTER)
