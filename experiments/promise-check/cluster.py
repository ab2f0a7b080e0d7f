"""Clients of a local cluster that `listguard cluster start` created, and faults of its processes."""
import base64, collections, contextlib, hashlib, hmac, http.client, itertools, os, pathlib, queue, random, re
import signal, subprocess, threading, time
import xml.etree.ElementTree as ElementTree
from urllib.parse import quote, unquote_plus, urlsplit

LAG_SECONDS = 2
INDEX_NODES = ["index-0", "index-1", "index-2"]
Response = collections.namedtuple("Response", "status headers body")


class ListingError(Exception):
    pass


def expose_embedded_error(response):
    return response._replace(status=500) if response.status == 200 and b"<Error" in response.body else response


def retry_request(send_request):
    """Repeats a request after a server error, as an S3 client does. Returns the last response and whether it was a retry."""
    for attempt in range(5):
        response = send_request()
        if 0 < response.status < 500:
            break
    return response, attempt > 0


class S3Client:
    """Sends each request once, so that the caller sees every outcome. Status 0 is a lost connection."""

    def __init__(self, endpoint, environment):
        self.host, self.environment = urlsplit(endpoint).netloc, environment
        self.bucket = environment["LISTGUARD_BUCKET"]

    def send_request(self, method, key, body=b"", headers=None, query=None, timeout=60):
        path = quote(f"/{self.bucket}" + ("" if key is None else f"/{key}"))
        query_text = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {**(headers or {}), "host": self.host, "x-amz-date": timestamp, "x-amz-content-sha256": body_hash}
        names, scope = ";".join(sorted(headers)), f"{timestamp[:8]}/{self.environment['AWS_REGION']}/s3/aws4_request"
        canonical = "\n".join([method, path, query_text, *(f"{name}:{headers[name]}" for name in sorted(headers)), "", names, body_hash])
        signature = ("AWS4" + self.environment["AWS_SECRET_ACCESS_KEY"]).encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.environment['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        try:
            with contextlib.closing(http.client.HTTPConnection(self.host, timeout=timeout)) as connection:
                connection.request(method, path + ("?" + query_text if query_text else ""), body, headers)
                response = connection.getresponse()
                return Response(response.status, {name.lower(): value for name, value in response.getheaders()}, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Response(0, {}, repr(error).encode())

    def put_in_parts(self, key, body, headers):
        """Returns the response of the first request that failed, or of the completion."""
        response = self.send_request("POST", key, headers=headers, query={"uploads": ""})
        if response.status == 200:
            query = {"uploadId": ElementTree.fromstring(response.body).findtext("{*}UploadId")}
            response = self.send_request("PUT", key, body, query={**query, "partNumber": 1})
        if response.status == 200:
            parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{response.headers['etag']}</ETag></Part></CompleteMultipartUpload>"
            response = self.send_request("POST", key, parts.encode(), query=query)
        return expose_embedded_error(response)

    def delete_in_bulk(self, key):
        body = f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        return expose_embedded_error(self.send_request("POST", None, body, headers, {"delete": ""}))

    def rename_object(self, source, destination, conditions=None):
        headers = {"x-amz-rename-source": quote(f"{self.bucket}/{source}"), **(conditions or {})}
        return self.send_request("PUT", destination, headers=headers, query={"renameObject": ""})

    def list_objects(self, prefix, page_size=1000, version=2):
        """Returns the (key, ETag) pairs of all pages, with the common prefixes left out."""
        query, objects = {"prefix": prefix, "encoding-type": "url", "max-keys": page_size}, []
        if version == 2:
            query["list-type"] = 2
        while True:
            response = self.send_request("GET", None, query=query)
            if response.status != 200:
                raise ListingError(f"LIST {prefix} returned {response.status}: {response.body[:300]}")
            page = ElementTree.fromstring(response.body)
            objects += [(unquote_plus(node.findtext("{*}Key")), node.findtext("{*}ETag").strip('"')) for node in page.findall("{*}Contents")]
            if page.findtext("{*}IsTruncated") != "true":
                return objects
            if version == 2:
                query["continuation-token"] = page.findtext("{*}NextContinuationToken")
            else:
                query["marker"] = unquote_plus(page.findtext("{*}NextMarker") or quote(objects[-1][0]))

    def read_object(self, key, timeout=60):
        """Returns the body and the attributes, as the headers of a PUT, or None."""
        response, _ = retry_request(lambda: self.send_request("GET", key, timeout=timeout))
        if response.status != 200:
            return None
        pattern = r"content-(type|encoding|language|disposition)|cache-control|x-amz-(storage-class|server-side-encryption.*|meta-(?!listguard-claim).*)"
        attributes = {name: value for name, value in response.headers.items() if re.fullmatch(pattern, name)}
        tagging, _ = retry_request(lambda: self.send_request("GET", key, query={"tagging": ""}, timeout=timeout))
        tags = ElementTree.fromstring(tagging.body).findall(".//{*}Tag") if tagging.status == 200 else []
        if tags:
            attributes["x-amz-tagging"] = "&".join(f"{tag.findtext('{*}Key')}={tag.findtext('{*}Value')}" for tag in tags)
        return response.body, attributes


class Cluster:
    def __init__(self, program, directory):
        self.program, self.directory = program, pathlib.Path(directory)
        self.environment = {**os.environ, **dict(re.findall(r"export (\w+)='(.*)'", (self.directory / "cluster.env").read_text()))}
        self.gateway = S3Client(self.environment["LISTGUARD_GATEWAY_ENDPOINT"], self.environment)
        self.store = S3Client(self.environment["LISTGUARD_STORE_ENDPOINT"], self.environment)
        self.honors_conditions = "conditions=honor" in (self.directory / "store-0/store-0.properties").read_text()
        self.fault_counts, self.quorumless_intervals = collections.Counter(), []
        self.replies, self.call_ids, self.lock = collections.defaultdict(queue.Queue), itertools.count(), threading.Lock()
        source = pathlib.Path(__file__).with_name("ClientBridge.java")
        command = ["java", "-XX:TieredStopAtLevel=1", "-cp", pathlib.Path(program).parent.parent / "lib/*", source]
        self.bridge = subprocess.Popen(command, env=self.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        threading.Thread(target=self.read_replies, daemon=True).start()
        self.call_client("mkdir", "")

    def read_replies(self):
        for line in self.bridge.stdout:
            call_id, outcome = line.rstrip("\n").split("\t")
            self.replies[int(call_id)].put(outcome)

    def call_client(self, operation, *keys):
        with self.lock:
            call_id = next(self.call_ids)
            reply = self.replies[call_id]
            self.bridge.stdin.write("\t".join([str(call_id), operation, *("/" + key for key in keys)]) + "\n")
        return reply.get(timeout=120)

    def run_command(self, *arguments):
        return subprocess.run([self.program, *arguments], env=self.environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def signal_processes(self, names, signal_number):
        for name in names:
            pid_file = self.directory / name / "pid"
            if pid_file.exists():
                os.kill(int(pid_file.read_text().split()[0]), signal_number)
                # A later call must not signal a process that has reused the id.
                if signal_number == signal.SIGKILL:
                    pid_file.unlink()

    def start_processes(self):
        result = self.run_command("cluster", "start", "--directory", self.directory)
        assert result.returncode == 0, f"cluster start failed: {result.stderr}"

    def inject_faults(self, seed, deadline):
        """Kills or pauses processes until `deadline`, a time.time() value. Returns with all of them running."""
        generator = random.Random(seed)
        kinds = ["kill-one", "pause-one", "kill-gateway", "pause-two", "kill-all", "pause-gateway", "kill-two", "pause-one"]
        generator.shuffle(kinds)
        for kind in itertools.cycle(kinds):
            time.sleep(generator.uniform(5, 10))
            if time.time() > deadline:
                return
            action, target = kind.split("-")
            names = ["gateway-0"] if target == "gateway" else generator.sample(INDEX_NODES, {"one": 1, "two": 2, "all": 3}[target])
            self.signal_processes(names, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            time.sleep(0.5)
            start_time = time.time()
            time.sleep(generator.uniform(1, 3 if action == "kill" else 7))
            if len(names) > 1:
                self.quorumless_intervals.append((start_time, time.time()))
            if action == "kill":
                self.start_processes()
            else:
                self.signal_processes(names, signal.SIGCONT)
            self.fault_counts[kind] += 1
