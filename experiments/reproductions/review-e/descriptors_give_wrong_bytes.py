#!/usr/bin/env python3
"""`get` and `put` exit with 0 and leave wrong bytes, with two uses of file descriptors.

1. After `get` to a descriptor other than 1, the shell's next write to it overwrites the download. The control uses descriptor 1.
2. `put` of a tree with a link to a closed descriptor uploads a file of the JVM. The control passes the link itself.
CONTROL=1 runs the controls. COMMAND_LAUNCHERS lists the launchers whose commands are checked (default: $LISTGUARD).
"""
from library.operations import *


def run_test():
    with Cluster(node_count=1) as cluster:
        def run_shell(launcher, script):
            return subprocess.run(["bash", "-c", script, launcher], env=cluster.environment, cwd=cluster.work_directory,
                                  stdin=subprocess.DEVNULL, capture_output=True, text=True)

        cluster.gateway.put_object("digits", b"0123456789")
        (cluster.work_directory / "tree").mkdir()
        (cluster.work_directory / "tree" / "link").symlink_to("/dev/fd/3")
        results = []
        for index, launcher in enumerate(os.environ.get("COMMAND_LAUNCHERS", cluster.launcher).split()):
            descriptor = 1 if CONTROL else 3
            download = run_shell(launcher, f'{{ "$0" get /digits /dev/fd/{descriptor} && printf END >&{descriptor}; }} {descriptor}>output && cat output')
            results.append(check_result("content of the redirected file", "0123456789END", download.stdout))
            upload = run_shell(launcher, f'"$0" put {"tree/link" if CONTROL else "tree"} /upload-{index}/ 3<&-')
            results.append(check_result("exit status of put, and its files", (1, []), (upload.returncode, cluster.gateway.list_keys(f"upload-{index}/link"))))
        return all(results)


run_scenario(run_test)
