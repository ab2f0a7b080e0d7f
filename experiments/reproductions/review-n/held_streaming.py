"""Checks the bytes of large reads in a small heap, globs, and streams that are idle for longer than the history retention.

The tree has 400,000 existing files, whose listing exceeds what a client with this heap reads before its first entry.
"""
from support import *


def run_case():
    with Cluster(node_count=1, gateway_count=0, settings={"simulator.generated-objects": 400_000, "index.history-retention": "90s"}) as cluster:
        def run_check(name, path, heap):
            process = run_hadoop_program(cluster, "HadoopChecks.java", name, cluster.environment["LISTGUARD_URI"] + path, options=[f"-Xmx{heap}"], timeout=400)
            return check_result(name, "success", process.results.get("result"))

        small_heap = {"LISTGUARD_JAVA_OPTIONS": "-Xmx48m"}
        expected_lines = cluster.run_command("ls", "-R", "/warehouse", variables=small_heap).output.splitlines()
        blocked_listing = subprocess.Popen([cluster.launcher, "ls", "-R", "/warehouse"], env={**cluster.environment, **small_heap}, stdout=subprocess.PIPE, text=True)
        first_line = blocked_listing.stdout.readline()
        passed = [run_check("reads", "/large-file", "224m"), run_check("idle-iterators", "/warehouse", "96m")]
        lines = (first_line + blocked_listing.stdout.read()).splitlines()
        passed.append(check_result("exit status and line count of the blocked ls -R", (0, len(expected_lines), True), (blocked_listing.wait(), len(lines), lines == expected_lines)))
        passed.append(run_check("globs", "/warehouse", "512m"))
        file_lines = [line for line in cluster.run_command("ls", "-R", "/warehouse", variables=small_heap).output.splitlines() if not line.endswith("/")]
        passed.append(check_result("file count of du", f"{len(file_lines)} files", re.search(r"\d+ files", cluster.run_command("du", "/warehouse", variables=small_heap).output)[0]))
        # This directory has twice the files that get queues at a time.
        directory = file_lines[len(file_lines) // 8].rsplit("/", 1)[0]
        cluster.run_command("get", directory, cluster.work_directory / "download", variables={"LISTGUARD_JAVA_OPTIONS": "-Xmx96m"}, timeout=500)
        passed.append(check_result("downloaded files are the listed ones", True,
                                   sorted(line.rsplit("/", 1)[1] for line in file_lines if line.startswith(directory + "/")) == sorted(os.listdir(cluster.work_directory / "download"))))
        return all(passed)


run_scenario(run_case)
