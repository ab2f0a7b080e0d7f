"""Directories from mkdir are empty at a restore. Each then gets a file and loses it through the gateway, which removes the emptied directory.

No such directory may be listed again, and the bucket must converge. CONTROL=1 omits the restore.
"""
from support import *

DIRECTORIES = ("created/before", "created/pending", "merged/before", "merged/pending")


def run_case():
    with Cluster(node_count=1, settings=FAST_RESTORE_SETTINGS) as cluster:
        def create_directories(name):
            cluster.run_command("mkdir", f"/created/{name}", quiet=True)
            cluster.run_command("mkdir", f"/merged/{name}", quiet=True)

        cluster.gateway.put_object("created/kept")
        cluster.store.put_object("merged/kept")
        time.sleep(2)
        create_directories("before")
        cluster.run_command("await-converged", "/")
        create_directories("pending")
        location = cluster.run_command("backup", cluster.work_directory).output.strip()
        cluster.run_command("await-converged", "/")
        if not CONTROL:
            cluster.replace_index()
            cluster.run_command("restore", "--take-over", location)
            cluster.run_command("await-converged", "/")
        for directory in DIRECTORIES:
            cluster.gateway.put_object(f"{directory}/file")
            cluster.gateway.send_request("DELETE", f"{directory}/file")
        expected = ["created/kept", "merged/kept"]
        results = [check_result("keys after the deletes", expected, cluster.gateway.list_keys())]
        convergence = cluster.run_command("await-converged", "--timeout", "60s", "/", check=False)
        results.append(check_result("await-converged", (0, ""), (convergence.returncode, convergence.errors_text[-300:] if convergence.returncode else "")))
        time.sleep(8)
        results.append(check_result("keys after the convergence", expected, cluster.gateway.list_keys()))
        return all(results)


run_scenario(run_case)
