"""Runs fixed sequences of direct writes and client calls, each in its own subtree, without faults.

Usage: scenarios.py LISTGUARD CLUSTER_DIRECTORY [SCENARIO...]
"""
import concurrent.futures, hashlib, sys, time, uuid
from cluster import Cluster, LAG_SECONDS, retry_request

VISIBLE_SECONDS, CONCURRENT_SECONDS, IDLE_SECONDS = LAG_SECONDS + 1, 4.5, 50
ATTRIBUTES = {"content-type": "text/csv", "cache-control": "max-age=5", "content-language": "de", "x-amz-meta-owner": "a b",
              "x-amz-tagging": "team=sales", "x-amz-storage-class": "STANDARD_IA", "x-amz-server-side-encryption": "AES256"}
SCENARIOS = {}


def register_scenario(function):
    SCENARIOS[function.__name__] = function
    return function


class Subtree:
    def __init__(self, cluster, name):
        self.cluster, self.root, self.failures, self.bodies = cluster, f"{name}-{uuid.uuid4().hex[:6]}/", [], {}
        self.write_directly("anchor", "anchor")
        time.sleep(VISIBLE_SECONDS)

    def check_equal(self, description, expected, actual):
        if expected != actual:
            self.failures.append(f"{description}: expected {expected!r:.300}, got {actual!r:.500}")

    def put_object(self, client, key, body, headers):
        self.bodies[hashlib.md5(body.encode()).hexdigest()] = body
        self.check_equal(f"PUT {key}", 200, retry_request(lambda: client.send_request("PUT", self.root + key, body.encode(), headers))[0].status)

    def write_directly(self, key, body, headers=None):
        self.put_object(self.cluster.store, key, body, headers)

    def put_file(self, key, body, headers=None):
        self.put_object(self.cluster.gateway, key, body, headers)

    def delete_file(self, key):
        self.check_equal(f"DELETE {key}", 204, retry_request(lambda: self.cluster.gateway.send_request("DELETE", self.root + key))[0].status)

    def rename_path(self, source, destination):
        response, retried = retry_request(lambda: self.cluster.gateway.rename_object(self.root + source, self.root + destination))
        self.check_equal(f"rename {source}", 404 if retried and response.status == 404 else 200, response.status)

    def call_client(self, operation, key):
        self.check_equal(f"{operation} {key}", "OK", self.cluster.call_client(operation, (self.root + key).rstrip("/")))

    def import_tree(self):
        self.call_client("import", "")
        time.sleep(20)

    def list_contents(self, client):
        objects = client.list_objects(self.root)
        return {key[len(self.root):]: self.bodies.get(etag, etag) for key, etag in objects if key != self.root + "anchor" and not key.endswith("/")}

    def check_listing(self, description, expected):
        self.check_equal(f"listing {description}", expected, self.list_contents(self.cluster.gateway))

    def check_idle_and_imported(self, expected):
        time.sleep(IDLE_SECONDS)
        self.check_listing("when idle", expected)
        self.import_tree()
        self.check_listing("after an import", expected)

    def check_object(self, key, body, attributes):
        for name, client in [("gateway", self.cluster.gateway), ("store", self.cluster.store)]:
            self.check_equal(f"{key} in the {name}", (body.encode(), attributes), client.read_object(self.root + key, timeout=10))

    def overwrite_unlisted(self, directory):
        """Overwrites 12 objects through the gateway, each right after its direct write."""
        self.write_directly(f"{directory}/settled", "settled")
        time.sleep(VISIBLE_SECONDS)
        keys = [f"{directory}/f{index}" for index in range(12)]
        for key in keys:
            self.write_directly(key, "old")
            self.put_file(key, "new")
        return keys

    def hide_object(self):
        self.put_file("t/own", "own")
        self.write_directly("t/hidden", "hidden")
        time.sleep(CONCURRENT_SECONDS)


@register_scenario
def overwrite_unlisted_object(tree):
    keys = tree.overwrite_unlisted("t")
    time.sleep(IDLE_SECONDS)
    tree.check_equal("bucket (G8)", {"t/settled": "settled", **dict.fromkeys(keys, "new")}, tree.list_contents(tree.cluster.store))


@register_scenario
def overwrite_unlisted_then_delete_files(tree):
    keys = tree.overwrite_unlisted("t")
    time.sleep(CONCURRENT_SECONDS)
    for key in [*keys, "t/settled"]:
        tree.delete_file(key)
    tree.check_idle_and_imported({})


@register_scenario
def overwrite_unlisted_then_reuse_directory(tree):
    tree.overwrite_unlisted("t")
    time.sleep(CONCURRENT_SECONDS)
    tree.call_client("delete_tree", "t")
    tree.put_file("t/x", "x")
    tree.delete_file("t/x")
    tree.check_idle_and_imported({})


@register_scenario
def delete_hidden_then_recreate(tree):
    tree.hide_object()
    tree.call_client("delete_tree", "t")
    tree.put_file("t/next", "next")
    tree.check_idle_and_imported({"t/next": "next"})


@register_scenario
def delete_hidden_then_recreate_and_empty(tree):
    tree.hide_object()
    tree.call_client("delete_tree", "t")
    tree.put_file("t/next", "next")
    tree.delete_file("t/next")
    tree.check_idle_and_imported({})


@register_scenario
def delete_hidden_then_recreate_later(tree):
    tree.hide_object()
    tree.call_client("delete_tree", "t")
    time.sleep(IDLE_SECONDS)
    tree.put_file("t/next", "next")
    tree.check_idle_and_imported({"t/next": "next"})


@register_scenario
def delete_hidden_then_write_beside_it(tree):
    tree.put_file("t/own", "own")
    tree.write_directly("t/c/e/hidden", "hidden")
    time.sleep(CONCURRENT_SECONDS)
    tree.call_client("delete_tree", "t")
    time.sleep(20)
    tree.write_directly("t/c/later", "later")
    tree.put_file("t/next", "next")
    time.sleep(10)
    tree.import_tree()
    tree.check_listing("after an import", {"t/c/later": "later", "t/next": "next"})


@register_scenario
def write_beside_hidden_overwrite(tree):
    # Whether the delete finds the first version, the second or neither depends on the store's random lag.
    for index in range(40):
        tree.write_directly(f"d{index}/c/f", "old")
        tree.write_directly(f"d{index}/c/f", "concurrent")
        tree.delete_file(f"d{index}/c/f")
    time.sleep(20)
    for index in range(40):
        tree.write_directly(f"d{index}/c/g", "later")
    time.sleep(10)
    tree.import_tree()
    listed = tree.list_contents(tree.cluster.gateway)
    tree.check_equal("directories without c/g", [], [index for index in range(40) if f"d{index}/c/g" not in listed])


@register_scenario
def delete_hidden_in_authoritative_parent(tree):
    tree.put_file("t/d/own", "own")
    tree.put_file("t/other", "other")
    tree.write_directly("t/d/hidden", "hidden")
    time.sleep(CONCURRENT_SECONDS)
    tree.call_client("delete_tree", "t/d")
    tree.check_idle_and_imported({"t/other": "other"})


@register_scenario
def delete_imported_file_after_direct_overwrite(tree):
    tree.write_directly("t/f", "old")
    tree.write_directly("t/g", "g")
    tree.import_tree()
    tree.write_directly("t/f", "new")
    tree.call_client("delete_tree", "t")
    tree.check_idle_and_imported({})


@register_scenario
def hidden_object_then_put_and_delete(tree):
    tree.hide_object()
    tree.put_file("t/hidden", "new")
    tree.delete_file("t/hidden")
    tree.delete_file("t/own")
    tree.check_idle_and_imported({})


@register_scenario
def rename_onto_unlisted_then_rename_away(tree):
    tree.write_directly("t/settled", "settled")
    for index in range(8):
        tree.put_file(f"s/f{index}", "new")
    time.sleep(VISIBLE_SECONDS)
    for index in range(8):
        tree.write_directly(f"t/f{index}", "old")
        tree.rename_path(f"s/f{index}", f"t/f{index}")
    time.sleep(CONCURRENT_SECONDS)
    tree.rename_path("t", "u")
    tree.put_file("t/next", "next")
    tree.check_idle_and_imported({"t/next": "next", "u/settled": "settled", **{f"u/f{index}": "new" for index in range(8)}})


@register_scenario
def rename_keeps_attributes_of_unusual_objects(tree):
    objects = {"empty": "", "a b+c%20&<é😀>": "name", "line\rbreak": "control", "_SUCCESS": "", "_temporary/x": "temporary"}
    large_metadata = {**ATTRIBUTES, "x-amz-meta-large": "x" * 2030}
    for name, body in objects.items():
        tree.write_directly(f"t/{name}", body, ATTRIBUTES)
        tree.put_file(f"s/{name}", body, ATTRIBUTES)
    tree.write_directly("t/large", "large", large_metadata)
    tree.rename_path("s", "v")
    time.sleep(VISIBLE_SECONDS)
    tree.rename_path("t", "u")
    time.sleep(IDLE_SECONDS + 25)
    for name, body in objects.items():
        tree.check_object(f"u/{name}", body, ATTRIBUTES)
        tree.check_object(f"v/{name}", body, ATTRIBUTES)
    tree.check_object("u/large", "large", large_metadata)


@register_scenario
def rename_keeps_markers_with_content(tree):
    tree.write_directly("t/a_$folder$", "legacy", ATTRIBUTES)
    tree.write_directly("t/b/", "", ATTRIBUTES)
    tree.write_directly("t/c/", "", {"x-amz-tagging": "team=sales"})
    tree.write_directly("t/d/", "marker", ATTRIBUTES)
    tree.write_directly("t/d/f", "f")
    time.sleep(VISIBLE_SECONDS)
    tree.rename_path("t", "u")
    tree.delete_file("u/d/f")
    time.sleep(IDLE_SECONDS + 25)
    for key, body in [("a_$folder$", "legacy"), ("b/", ""), ("d/", "marker")]:
        tree.check_equal(key, (body.encode(), ATTRIBUTES), tree.cluster.store.read_object(tree.root + "u/" + key))
    tree.check_equal("tags of c/", "team=sales", (tree.cluster.store.read_object(tree.root + "u/c/") or (b"", {}))[1].get("x-amz-tagging"))


@register_scenario
def identical_rewrite_after_import_then_rename(tree):
    tree.write_directly("t/f", "same", {"content-type": "text/plain"})
    tree.import_tree()
    tree.write_directly("t/f", "same", ATTRIBUTES)
    time.sleep(CONCURRENT_SECONDS)
    tree.rename_path("t", "u")
    time.sleep(IDLE_SECONDS)
    tree.check_object("u/f", "same", ATTRIBUTES)
    tree.check_equal("bucket", {"u/f": "same"}, tree.list_contents(tree.cluster.store))


@register_scenario
def identical_rewrite_of_own_file_then_rename(tree):
    tree.put_file("t/f", "same", {"content-type": "text/plain"})
    time.sleep(30)
    tree.write_directly("t/f", "same", ATTRIBUTES)
    time.sleep(CONCURRENT_SECONDS)
    tree.rename_path("t/f", "t/g")
    time.sleep(IDLE_SECONDS)
    tree.check_equal("bucket", {"t/g": "same"}, tree.list_contents(tree.cluster.store))
    # The gateway shows the earlier attributes, as docs/using/guarantees.md says.
    tree.check_equal("t/g in the store", (b"same", ATTRIBUTES), tree.cluster.store.read_object(tree.root + "t/g"))
    tree.delete_file("t/g")
    tree.check_idle_and_imported({})


@register_scenario
def identical_rewrite_of_own_file_then_reuse_directory(tree):
    tree.put_file("t/_SUCCESS", "")
    time.sleep(30)
    tree.write_directly("t/_SUCCESS", "")
    time.sleep(CONCURRENT_SECONDS)
    tree.rename_path("t", "u")
    tree.put_file("t/next", "next")
    tree.check_idle_and_imported({"t/next": "next", "u/_SUCCESS": ""})


@register_scenario
def file_replaces_deleted_directory(tree):
    tree.write_directly("t/f", "f")
    tree.write_directly("t", "shadowed")
    time.sleep(VISIBLE_SECONDS)
    tree.delete_file("t/f")
    time.sleep(IDLE_SECONDS)
    tree.check_equal("bucket", {"t": "shadowed"}, tree.list_contents(tree.cluster.store))


@register_scenario
def put_beside_unlisted_directory(tree):
    for index in range(8):
        tree.write_directly(f"d{index}/direct", "direct")
        tree.put_file(f"d{index}/own", "own")
    # A directory that the gateway creates before the store lists the direct write is authoritative.
    time.sleep(IDLE_SECONDS)
    tree.import_tree()
    tree.check_listing("after an import", {f"d{index}/{name}": name for index in range(8) for name in ["direct", "own"]})


@register_scenario
def direct_write_after_partial_delete(tree):
    tree.write_directly("t/a/f", "f")
    time.sleep(VISIBLE_SECONDS)
    tree.delete_file("t/a/f")
    time.sleep(CONCURRENT_SECONDS)
    tree.write_directly("t/a/g", "g")
    tree.check_idle_and_imported({"t/a/g": "g"})


@register_scenario
def refused_delete_then_direct_overwrite(tree):
    tree.write_directly("t/f", "old")
    time.sleep(VISIBLE_SECONDS)
    tree.check_equal("DELETE", 412, tree.cluster.gateway.send_request("DELETE", tree.root + "t/f", headers={"if-match": '"0"'}).status)
    tree.write_directly("t/f", "newer")
    time.sleep(10)
    tree.check_listing("after the overwrite", {"t/f": "newer"})


@register_scenario
def refused_calls_then_direct_overwrite(tree):
    names = ["source", "destination", "moved_to_directory", "moved_to_missing", "rmdir", "put", "under_file"]
    for name in [*names, "directory/f"]:
        tree.write_directly(f"t/{name}", "old")
    time.sleep(VISIBLE_SECONDS)
    gateway, call_client, prefix = tree.cluster.gateway, tree.cluster.call_client, tree.root + "t/"
    outcomes = [
        gateway.rename_object(prefix + "source", prefix + "destination", {"if-none-match": "*"}).status,
        call_client("move", prefix + "moved_to_directory", prefix + "directory"),
        call_client("move", prefix + "moved_to_missing", prefix + "missing/f"),
        call_client("rmdir", prefix + "rmdir"),
        gateway.send_request("PUT", prefix + "put", b"refused", {"if-none-match": "*"}).status,
        gateway.send_request("PUT", prefix + "under_file/f", b"refused").status,
        call_client("rmdir", prefix + "directory")]
    tree.check_equal("applied calls", [], [outcome for outcome in outcomes if outcome in (200, "OK")])
    time.sleep(CONCURRENT_SECONDS)
    for name in [*names, "directory/f", "directory/g"]:
        tree.write_directly(f"t/{name}", "newer")
    time.sleep(15)
    tree.check_listing("after the overwrites", {f"t/{name}": "newer" for name in [*names, "directory/f", "directory/g"]})


@register_scenario
def backlog_shows_each_acknowledged_rename(tree):
    for index in range(20):
        tree.put_file(f"d{index}/a/f", "f")
    time.sleep(IDLE_SECONDS + 25)
    for index in range(20):
        tree.call_client("is_converged", f"d{index}")
        tree.rename_path(f"d{index}/a", f"d{index}/b")
        tree.check_equal(f"backlog of d{index}", "PENDING", tree.cluster.call_client("is_converged", f"{tree.root}d{index}"))


@register_scenario
def copy_keeps_attributes_of_direct_object(tree):
    tree.write_directly("t/f", "f", ATTRIBUTES)
    time.sleep(VISIBLE_SECONDS)
    tree.rename_path("t", "u")
    requested = {name: value for name, value in ATTRIBUTES.items() if name in ("x-amz-storage-class", "x-amz-server-side-encryption")}
    headers = {**requested, "x-amz-copy-source": f"{tree.cluster.gateway.bucket}/{tree.root}u/f"}
    tree.check_equal("copy", 200, tree.cluster.gateway.send_request("PUT", tree.root + "v/f", headers=headers).status)
    tree.call_client("delete_tree", "u")
    tree.check_idle_and_imported({"v/f": "f"})
    tree.check_object("v/f", "f", ATTRIBUTES)


@register_scenario
def delete_directory_key_without_marker(tree):
    tree.write_directly("t/f", "f")
    tree.delete_file("t/")
    tree.delete_file("t")
    tree.check_idle_and_imported({"t/f": "f"})


def run_scenario(cluster, name):
    tree = Subtree(cluster, name)
    SCENARIOS[name](tree)
    print("FAIL" if tree.failures else "PASS", tree.root, *tree.failures, sep="\n  " if tree.failures else " ", flush=True)
    return not tree.failures


if __name__ == "__main__":
    local_cluster = Cluster(*sys.argv[1:3])
    with concurrent.futures.ThreadPoolExecutor(len(SCENARIOS)) as executor:
        sys.exit(not all(list(executor.map(lambda name: run_scenario(local_cluster, name), sys.argv[3:] or SCENARIOS))))
