"""Runs TreeLoad while index nodes are killed, paused and emptied. Then the bucket must hold exactly the model's files.

NODE_COUNT (3), WRITER_COUNT (3), DURATION_SECONDS (200), LAG_SECONDS (3), SETTINGS (KEY=VALUE ...) and FAULTS vary the run.
ENDING=restore loses the index right after the load, and restores it from the bucket's latest backup. ENDING=upgrade runs the load on
OLD_LISTGUARD, kills the nodes, and starts LISTGUARD on their data. Both keep work pending, and list all trees before it ends.
"""
import random
from support import *

NODE_COUNT, DURATION_SECONDS, LAG_SECONDS = (int(os.environ.get(name, default)) for name, default in (("NODE_COUNT", 3), ("DURATION_SECONDS", 200), ("LAG_SECONDS", 3)))
FAULTS = os.environ.get("FAULTS", "kill pause pause kill-all empty-disk").split()
ENDING = os.environ.get("ENDING")


def inject_fault(cluster, fault):
    name = random.choice(cluster.index_names)
    log_message(f"{fault} of {name}")
    if fault == "pause":
        os.kill(cluster.get_process_id(name), signal.SIGSTOP)
        time.sleep(random.uniform(2, 7))
        os.kill(cluster.get_process_id(name), signal.SIGCONT)
        return
    for killed_name in cluster.index_names if fault == "kill-all" else [name]:
        cluster.stop_process(killed_name)
    if fault == "empty-disk":
        shutil.rmtree(cluster.directory / name / "data")
    time.sleep(2)
    cluster.start_processes()


def replace_nodes(cluster):
    if ENDING == "restore":
        cluster.run_command("backup", "bucket:")
        cluster.run_command("restore", "--dry-run", "bucket:latest", check=False)
        cluster.replace_index()
        cluster.run_command("restore", "--take-over", "bucket:latest", timeout=500)
    else:
        for name in cluster.index_names:
            cluster.stop_process(name)
        cluster.launcher = os.environ["LISTGUARD"]
        cluster.start_processes()


def compare_listing(cluster, lengths):
    roots = {key.split("/")[0] for key in lengths}
    listed = {line[1:] for line in cluster.run_command("ls", "-R", "/").output.splitlines() if line.split("/")[1] in roots} - {f"{root}/" for root in roots}
    return all([check_result(f"missing entries, of {len(lengths)}", [], sorted(lengths.keys() - listed)), check_result("extra entries", [], sorted(listed - lengths.keys()))])


def compare_bucket(cluster, lengths):
    roots = {key.split("/")[0] for key in lengths}
    expected = {key for key, length in lengths.items() if length >= 0}
    stored = {key for key in cluster.store.list_keys("round-") if key.split("/")[0] in roots and not key.endswith(("/", "_$folder$"))}
    sample = random.sample(sorted(expected & stored), min(3000, len(expected & stored)))
    return all([check_result(f"missing objects, of {len(expected)}", [], sorted(expected - stored)), check_result("extra objects", [], sorted(stored - expected)),
                check_result("sampled objects with other bytes", [], [key for key in sample if cluster.store.send_request("GET", key).body != bytes([ord("a") + lengths[key] % 26]) * lengths[key]])])


def run_case():
    settings = {"index.history-retention": "90s", **dict(setting.split("=", 1) for setting in os.environ.get("SETTINGS", "").split())}
    if ENDING:
        os.environ["SHORT_LISTINGS"] = "1"
        settings.update({"store.longest-request": "2s", "reconciler.ownership-grace": "20s"})
    cluster = Cluster(node_count=NODE_COUNT, max_lag=f"{LAG_SECONDS}s", settings=settings)
    if ENDING == "upgrade":
        cluster.launcher = os.environ["OLD_LISTGUARD"]
    with cluster:
        log_message(f"work directory: {cluster.work_directory}")
        stop_file, results = cluster.work_directory / "stop", []
        load = threading.Thread(target=lambda: results.append(cluster.run_java(
            "TreeLoad.java", stop_file, os.environ.get("WRITER_COUNT", 3), LAG_SECONDS, options=["-Xmx900m", "-XX:TieredStopAtLevel=1"], timeout=DURATION_SECONDS + 400)))
        load.start()
        try:
            deadline, remaining_faults = time.monotonic() + DURATION_SECONDS, []
            while time.sleep(random.uniform(12, 22)) or time.monotonic() < deadline and load.is_alive():
                if FAULTS:
                    remaining_faults = remaining_faults or random.sample(FAULTS, len(FAULTS))
                    inject_fault(cluster, remaining_faults.pop())
        finally:
            stop_file.touch()
            load.join()
        print(results[0].output[:60_000] if "VIOLATION" in results[0].output else "")
        errors = [line[:250] for name in cluster.index_names for line in cluster.read_log(name).splitlines() if re.search("ERROR|IllegalState|NullPointer|IndexOutOf", line)]
        print(f"{len(errors)} errors in the nodes' logs", *errors[:10], sep="\n")
        passed = [check_result("exit status of TreeLoad", 0, results[0].returncode)]
        lengths = {key: int(length) for length, key in (line.split(" ", 1) for line in stop_file.with_suffix(".expected").read_text().splitlines())}
        if ENDING:
            replace_nodes(cluster)
            passed.append(compare_listing(cluster, lengths))
        for command in (["await-converged", "--timeout", "200s"], ["fsck"]):
            process = cluster.run_command(*command, "/", check=False)
            print(process.output[-1500:])
            passed.append(check_result(f"exit status of {command[0]}", 0, process.returncode))
        return all([*passed, compare_listing(cluster, lengths), compare_bucket(cluster, lengths)])


run_scenario(run_case)
