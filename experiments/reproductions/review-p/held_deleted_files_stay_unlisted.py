"""Tries to list, read or move retained files and snapshots by every interface, before and after an import, fsck --repair, a restore and a recovery.

Needs HADOOP_JARS; see ../review-n/support.py. With PLANT_ERROR=1 one file is undeleted, which every listing must report.
"""
from support import *

TREES = ("adopted", "created", "imported", "shared")
EXPECTED_KEYS = sorted(f"{tree}/{name}" for tree in TREES for name in ("kept", "overwritten", "renamed", "replaced/new"))


def list_by_delimiter(cluster, prefix):
    page = ElementTree.fromstring(cluster.gateway.send_request("GET", None, query={"list-type": 2, "prefix": prefix, "delimiter": "/"}).body)
    keys = [node.text for node in page.findall("{*}Contents/{*}Key")]
    return keys + [key for node in page.findall("{*}CommonPrefixes/{*}Prefix") for key in list_by_delimiter(cluster, node.text)]


def list_by_every_interface(cluster):
    jar = cluster.run_command("classpath", quiet=True).output.strip()
    hadoop = cluster.run_process(["java", "-cp", f"{os.environ['HADOOP_JARS']}:{jar}:{cluster.environment['HADOOP_CONF_DIR']}",
                                  Path(__file__).with_name("ListThroughHadoop.java"), cluster.environment["LISTGUARD_URI"]], 120)
    results = dict(re.findall(r"(?m)^([\w ]+): (.*)$", hadoop.output))
    if "file count" not in results:
        raise SetupError(hadoop.errors_text[-1500:])
    listings = {name: results[name].split() for name in ("listFiles", "FileContext", "globStatus")}
    listings["ls -R"] = cluster.run_command("ls", "-R", "/", quiet=True).output.split()
    listings["gateway"] = cluster.gateway.list_keys()
    listings["gateway by delimiter"] = list_by_delimiter(cluster, "")
    for prefix in [".", ".listguard", ".listguard/", HISTORY_PREFIX, "/" + HISTORY_PREFIX, "shared/../" + HISTORY_PREFIX] + [f"{tree}/.snap" for tree in TREES]:
        listings["gateway"] += cluster.gateway.list_keys(prefix)
    return {name: sorted(key.lstrip("/") for key in keys if not key.endswith("/")) for name, keys in listings.items()}


def check_listings(cluster, description):
    differences = {name: sorted(set(keys) ^ set(EXPECTED_KEYS)) or "duplicates" for name, keys in list_by_every_interface(cluster).items() if keys != EXPECTED_KEYS}
    return check_result(f"differences {description}", {}, differences)


def check_refusals(cluster):
    key = next(key for key in cluster.store.list_keys(HISTORY_PREFIX) if not key.endswith("/"))
    frozen, bucket = "created/.snapshot/before/deleted", cluster.gateway.bucket
    statuses = {
        "GET": cluster.gateway.get_status("GET", key),
        "copy": cluster.gateway.get_status("PUT", "created/copy", headers={"x-amz-copy-source": f"{bucket}/{key}"}),
        "put into a snapshot": cluster.gateway.get_status("PUT", "created/.snapshot/before/new", b"x"),
        "put beside the snapshots": cluster.gateway.get_status("PUT", "created/.snapshot/other/new", b"x"),
        "put into the history": cluster.gateway.get_status("PUT", HISTORY_PREFIX + "new", b"x"),
        "delete in a snapshot": cluster.gateway.get_status("DELETE", frozen)}
    for source in (key, frozen, "created/.snapshot/before", "created/.snapshot"):
        for mode in ({}, {"x-amz-listguard-rename-mode": "REPLACE"}, {"x-amz-listguard-rename-mode": "MERGE"}):
            headers = {"x-amz-rename-source": f"{bucket}/{source}", **mode}
            statuses[f"rename {source} {mode}"] = cluster.gateway.get_status("PUT", "created/replaced" if mode else "created/moved", headers=headers, query={"renameObject": ""})
    accepted = {name: status for name, status in statuses.items() if status not in range(400, 500)}
    for words in (["cat", "/" + key], ["ls", "/" + HISTORY_PREFIX], ["mv", "/" + key, "/created/moved"], ["mv", "/" + frozen, "/created/moved"],
                  ["mv", "--replace", "/created/.snapshot/before", "/created/replaced"], ["rm", "-r", "/created/.snapshot"], ["import", "/" + HISTORY_PREFIX],
                  ["undelete", "/created/deleted", "--to", "/created/.snapshot/before/x"], ["undelete", "/created/deleted", "--to", "/" + HISTORY_PREFIX + "x"],
                  ["undelete", "/created/overwritten"], ["snapshot", "create", "/" + HISTORY_PREFIX, "x"], ["snapshot", "create", "/created/.snapshot/before", "x"]):
        if cluster.run_command(*words, check=False, quiet=True).returncode not in (1, 2):
            accepted[" ".join(words)] = "accepted"
    return check_result("requests that were not refused", {}, accepted) & check_result("the snapshot's file", b"old", cluster.gateway.send_request("GET", frozen).body)


def run_case():
    with Cluster(node_count=1, max_lag="3s", settings={**FAST_RESTORE_SETTINGS, "simulator.lag-mode": "worst-case", "cluster.partitions": 3}) as cluster:
        for tree in TREES:
            for name in ("kept", "deleted", "overwritten", "source", "directory/a", "directory/child/b", "replaced/old", "next/new"):
                (cluster.gateway if tree == "created" else cluster.store).put_object(f"{tree}/{name}", b"old")
        cluster.run_command("adopt", "/adopted")
        for tree in ("imported", "created"):
            cluster.run_command("import", f"/{tree}")
            cluster.run_command("snapshot", "create", f"/{tree}", "before")
        cluster.run_command("retention", "set", "/", "--keep", "7d")
        for tree in TREES:
            cluster.run_command("rm", "-r", f"/{tree}/directory", quiet=True)
            cluster.run_command("mv", "--replace", f"/{tree}/next", f"/{tree}/replaced", quiet=True)
            cluster.gateway.put_object(f"{tree}/overwritten", b"new")
            cluster.gateway.rename_object(f"{tree}/source", f"{tree}/renamed")
            cluster.gateway.send_request("DELETE", f"{tree}/deleted")
        if os.environ.get("PLANT_ERROR") == "1":
            cluster.run_command("undelete", "/shared/deleted")
        results = [check_listings(cluster, "with copies pending")]
        cluster.run_command("await-converged", "/")
        results += [check_refusals(cluster), check_listings(cluster, "after the refused requests")]
        location = cluster.run_command("backup", "bucket:").output.strip()
        for incarnation, words in enumerate((["restore", "--take-over", location], ["restore", "--take-over", location], ["recover", "--take-over"]), 4711):
            cluster.replace_index(incarnation)
            log_message(cluster.run_command(*words, timeout=600).output)
            results.append(check_listings(cluster, f"after {words[0]}"))
            cluster.run_command("import", "/")
            cluster.run_command("fsck", "--repair", "/")
            results.append(check_listings(cluster, f"after {words[0]}, import and fsck --repair"))
        return all(results)


run_scenario(run_case)
