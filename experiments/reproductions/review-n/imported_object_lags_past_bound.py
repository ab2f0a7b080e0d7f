"""The store hides two imported objects from LIST, HEAD and GET for 10 lag bounds. A client has renamed one of them just before.

Nobody deletes them. No read may report NOT_FOUND, and both files must be listed afterwards. CONTROL=1 hides nothing.
"""
from support import *

LAG_SECONDS, HIDDEN_KEYS = 3, ("table/kept", "table/source")


def hide_objects(request):
    if request.key in HIDDEN_KEYS and request.command in ("GET", "HEAD") or unquote(request.headers.get("x-amz-copy-source", "")).endswith(HIDDEN_KEYS):
        return request.send_reply(404, [], b"<Error><Code>NoSuchKey</Code></Error>")
    if request.command == "GET" and not request.key:
        status, headers, body = request.forward_request()
        body = re.sub(rb"<Contents>\s*<Key>table(/|%2F)(kept|source)</Key>.*?</Contents>", b"", body, flags=re.DOTALL)
        return request.send_reply(status, [header for header in headers if header[0].lower() != "content-length"], body)
    return False


def run_case():
    proxy = StoreProxy()
    with Cluster(node_count=1, max_lag=f"{LAG_SECONDS}s", settings={"store.endpoint": proxy.endpoint, "store.longest-request": "1s"}) as cluster:
        for key in (*HIDDEN_KEYS, "table/other"):
            cluster.store.put_object(key)
        time.sleep(2 * LAG_SECONDS)
        cluster.run_command("adopt", "/table")
        cluster.run_command("import", "/table")
        time.sleep(2 * LAG_SECONDS)
        if not CONTROL:
            proxy.interceptor = hide_objects
        cluster.gateway.rename_object("table/source", "table/renamed")
        time.sleep(2 * LAG_SECONDS)
        statuses = {key: cluster.gateway.get_status("GET", key, timeout=3 * LAG_SECONDS) for key in ("table/kept", "table/renamed")}
        time.sleep(8 * LAG_SECONDS)
        proxy.interceptor = lambda request: False
        time.sleep(8 * LAG_SECONDS)
        log_message(f"statuses of the reads: {statuses}; objects: {cluster.store.list_keys('table/')}")
        return all([check_result("reads that returned 404", [], [key for key, status in statuses.items() if status == 404]),
                    check_result("listing after the lag", ["table/kept", "table/other", "table/renamed"], cluster.gateway.list_keys("table/"))])


run_scenario(run_case)
