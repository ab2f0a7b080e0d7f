"""A new cluster takes the bucket over while the old one's node keeps running. The old one retains one backup, and the new one 100.

The old cluster must neither delete the new one's backups nor abort its upload. CONTROL=1 kills the old node before the takeover.
The new cluster reaches the store through a proxy, which later holds one backup's upload open, as a long backup does.
It uses the 200 ports after the old cluster's.
"""
from support import *

PREFIX = ".listguard/backups/"
SETTINGS = {"store.longest-request": "1s", "reconciler.ownership-grace": "10s", "cluster.partitions": 2}


def create_second_cluster(old, proxy):
    variables = {"store.bucket": "LISTGUARD_BUCKET", "store.region": "AWS_REGION", "store.access-key": "AWS_ACCESS_KEY_ID", "store.secret-key": "AWS_SECRET_ACCESS_KEY"}
    cluster = Cluster(node_count=1, gateway_count=0, settings={
        **SETTINGS, "backup.interval": "4s", "backup.retained-count": 100, "store.idle-timeout": "2m", "store.endpoint": proxy.endpoint, **{key: old.environment[name] for key, name in variables.items()}})
    for option, value in {"--base-port": get_port(200), "--store-nodes": 0}.items():
        cluster.options[cluster.options.index(option) + 1] = value
    return cluster


def run_case():
    proxy, completed_keys, held_statuses, hold_next = StoreProxy(), [], [], threading.Event()

    def record_completion(request):
        if request.command != "POST" or not request.key.startswith(PREFIX) or "uploadId" not in request.query:
            return False
        holds = hold_next.is_set()
        time.sleep(50 if holds else 0)
        reply = request.forward_request()
        if holds:
            held_statuses.append(reply[0])
        elif reply[0] == 200:
            completed_keys.append(request.key)
        return request.send_reply(*reply)

    proxy.interceptor = record_completion
    with Cluster(node_count=1, gateway_count=0, settings={**SETTINGS, "backup.interval": "20s", "backup.retained-count": 1}) as old:
        wait_until(lambda: old.store.list_keys(PREFIX), "a scheduled backup")
        backup_file = old.run_command("backup", old.work_directory / "backups").output.strip()
        if CONTROL:
            old.stop_process("index-0")
        with create_second_cluster(old, proxy) as new:
            new.run_command("restore", "--take-over", backup_file)
            # An attempt of the old cluster that started during the takeover ends within 60 s.
            time.sleep(80)
            deleted_keys = sorted(set(completed_keys[:-2]) - set(old.store.list_keys(PREFIX)))
            hold_next.set()
            wait_until(lambda: held_statuses, "the completion of the held upload")
            return all([check_result(f"deleted ones of the new cluster's {len(completed_keys)} backups", 0, len(deleted_keys)),
                        check_result("status of the long upload's completion", 200, held_statuses[0])])


run_scenario(run_case)
