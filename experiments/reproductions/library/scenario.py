"""Starts a local cluster from $LISTGUARD on $BASE_PORT, and provides S3 clients for its store and gateway."""
import base64, collections, contextlib, hashlib, hmac, http.client, os, pathlib, re, shutil, subprocess, sys, tempfile, time, traceback
import xml.etree.ElementTree as ElementTree
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, unquote_plus, urlsplit

IS_CONTROL = os.environ.get("CONTROL") == "1"
Response = collections.namedtuple("Response", "status headers body")


class SetupError(Exception):
    """The trigger could not be set up; the script exits with status 2."""


class S3Client:
    def __init__(self, endpoint, environment):
        self.host, self.environment = urlsplit(endpoint).netloc, environment
        self.bucket = environment["LISTGUARD_BUCKET"]

    def send_request(self, method, key, body=b"", headers=None, query=None, timeout=60):
        path = quote(f"/{self.bucket}" + ("" if key is None else f"/{key}"))
        query_text = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {**(headers or {}), "host": self.host, "x-amz-date": timestamp, "x-amz-content-sha256": body_hash}
        names, scope = ";".join(sorted(headers)), f"{timestamp[:8]}/{self.environment['AWS_REGION']}/s3/aws4_request"
        header_lines = (f"{name}:{re.sub(' +', ' ', headers[name].strip())}" for name in sorted(headers))
        canonical = "\n".join([method, path, query_text, *header_lines, "", names, body_hash])
        signature = ("AWS4" + self.environment["AWS_SECRET_ACCESS_KEY"]).encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.environment['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        with contextlib.closing(http.client.HTTPConnection(self.host, timeout=timeout)) as connection:
            connection.request(method, path + ("?" + query_text if query_text else ""), body, headers)
            response = connection.getresponse()
            return Response(response.status, {name.lower(): value for name, value in response.getheaders()}, response.read())

    def require_success(self, method, key, body=b"", headers=None, query=None):
        """Retries server errors up to 10 times, as an S3 client does."""
        for _ in range(10):
            response = self.send_request(method, key, body, headers, query)
            if response.status < 300 and not (method == "POST" and b"<Error" in response.body):
                return response
            if 300 <= response.status < 500:
                break
        raise SetupError(f"{method} {key} returned {response.status}: {response.body[:300]}")

    def put_object(self, key, body=b"data", headers=None):
        self.require_success("PUT", key, body, headers)

    def delete_objects(self, keys):
        body = ("<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>").encode()
        self.require_success("POST", None, body, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}, {"delete": ""})

    def list_keys(self, prefix):
        query, keys = {"prefix": prefix, "encoding-type": "url", "list-type": 2}, []
        while True:
            page = ElementTree.fromstring(self.require_success("GET", None, query=query).body)
            keys += [unquote_plus(node.findtext("{*}Key")) for node in page.findall("{*}Contents")]
            if page.findtext("{*}IsTruncated") != "true":
                return keys
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")


class Cluster:
    def __init__(self, directory):
        self.directory = pathlib.Path(directory)
        variables = dict(re.findall(r"export (\w+)='(.*)'", (self.directory / "cluster.env").read_text()))
        self.environment = {**os.environ, **variables, "AWS_EC2_METADATA_DISABLED": "true"}
        self.store = S3Client(variables["LISTGUARD_STORE_ENDPOINT"], self.environment)
        self.gateway = S3Client(variables.get("LISTGUARD_GATEWAY_ENDPOINT", ""), self.environment)

    def run_command(self, *arguments, stdin="", timeout=None):
        return subprocess.run([os.environ["LISTGUARD"], *arguments], env=self.environment, input=stdin, capture_output=True, text=True, timeout=timeout)

    def require_command(self, *arguments, stdin=""):
        result = self.run_command(*arguments, stdin=stdin)
        if result.returncode != 0:
            raise SetupError(f"listguard {' '.join(arguments)} exited with {result.returncode}: {result.stderr[-500:]}")
        return result.stdout

    def read_request_log(self):
        """Returns the store's (time in seconds, operation, key) records in time order. Needs simulator.log-requests=true."""
        lines = [line.split("\t") for path in self.directory.glob("store-*/data/requests.log") for line in path.read_text().splitlines()]
        return sorted((int(fields[0]) / 1000, fields[1], unquote_plus(fields[2])) for fields in lines if len(fields) >= 6)


def wait_until(condition, timeout_seconds, interval_seconds=1):
    """Returns whether condition() became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


@contextlib.contextmanager
def start_minio(is_versioned=False):
    """Runs $MINIO (default: minio) on $BASE_PORT + 195 with a new bucket, and yields the cluster's store settings."""
    port = int(os.environ["BASE_PORT"]) + 195
    credentials = {"LISTGUARD_BUCKET": "bucket", "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "listguard", "AWS_SECRET_ACCESS_KEY": "listguard-secret"}
    endpoint, program = f"http://127.0.0.1:{port}", shutil.which(os.environ.get("MINIO", "minio"))
    if not program:
        print("SETUP FAILED: minio is not on PATH, and MINIO is not set")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as directory:
        environment = {"HOME": directory, "MINIO_ROOT_USER": "listguard", "MINIO_ROOT_PASSWORD": "listguard-secret",
                       "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        server = subprocess.Popen([program, "server", f"{directory}/data", "--address", f"127.0.0.1:{port}", "--console-address", f"127.0.0.1:{port + 1}"],
                                  env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        client = S3Client(endpoint, credentials)

        def create_bucket():
            with contextlib.suppress(OSError):
                return client.send_request("PUT", None).status == 200

        try:
            if not wait_until(create_bucket, 90):
                print("SETUP FAILED: MinIO did not create the bucket within 90 s")
                sys.exit(2)
            if is_versioned:
                client.require_success("PUT", None, b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", query={"versioning": ""})
            yield [f"store.endpoint={endpoint}", "store.bucket=bucket", "store.region=us-east-1", "store.access-key=listguard", "store.secret-key=listguard-secret"]
        finally:
            server.kill()
            server.wait()


def run_scenario(scenario, max_lag, settings=(), start_options=()):
    """Runs scenario(cluster) on a new cluster, with $SETTINGS added, or on the running one in $CLUSTER_DIRECTORY.

    Exits with 0 if it returns true, 1 if false, and 2 if it raises."""
    if "CLUSTER_DIRECTORY" in os.environ:
        exit_status = 0 if scenario(Cluster(os.environ["CLUSTER_DIRECTORY"])) else 1
        print(["PASS", "FAIL"][exit_status])
        sys.exit(exit_status)
    parent_directory = tempfile.mkdtemp()
    directory, launcher, exit_status = f"{parent_directory}/cluster", os.environ["LISTGUARD"], 2
    try:
        options = [argument for setting in [*settings, *os.environ.get("SETTINGS", "").split()] for argument in ("--set", setting)]
        subprocess.run([launcher, "cluster", "start", "--directory", directory, "--base-port", os.environ["BASE_PORT"], "--max-lag", max_lag, *options, *start_options],
                       check=True, stdout=subprocess.DEVNULL)
        exit_status = 0 if scenario(Cluster(directory)) else 1
    except Exception:
        traceback.print_exc()
    finally:
        subprocess.run([launcher, "cluster", "stop", "--directory", directory], stdout=subprocess.DEVNULL)
        shutil.rmtree(parent_directory)
    print(["PASS", "FAIL", "SETUP FAILED"][exit_status])
    sys.exit(exit_status)


def map_concurrently(function, items, thread_count=16):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def create_root_name():
    return "t" + os.urandom(4).hex()


def describe_small_cluster(lag_seconds, *settings):
    """Returns the keyword arguments of run_scenario for a cluster with one store node and three partitions."""
    return dict(max_lag=f"{lag_seconds}s", start_options=["--store-nodes", "1"],
                settings=["store.longest-request=3s", "cluster.partitions=3", "node.threads=2", "simulator.log-requests=true", *settings])
