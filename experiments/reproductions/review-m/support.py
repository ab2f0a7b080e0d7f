"""A local ListGuard cluster, a store proxy and a name resolver for the scripts in this directory.

LISTGUARD is bin/listguard of an unpacked release, and BASE_PORT the first of 200 free ports.
CONTROL=1 runs a script without its trigger. All traffic stays on loopback addresses.
"""
import hashlib, hmac, http.client, http.server, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
import xml.etree.ElementTree as ElementTree
from pathlib import Path
from urllib.parse import quote, unquote, unquote_plus, urlsplit

CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()
SUPPORT_DIRECTORY = Path(__file__).resolve().parent


class SetupError(Exception):
    """The trigger could not be set up."""


def get_port(offset):
    return int(os.environ["BASE_PORT"]) + offset


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def poll_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def wait_until(predicate, description, timeout=120):
    if not poll_until(predicate, timeout):
        raise SetupError(f"timeout of {timeout} s while waiting for: {description}")


class S3Client:
    def __init__(self, host, environment):
        self.host, self.environment, self.bucket = host, dict(environment), environment["LISTGUARD_BUCKET"]

    def send_request(self, method, key, body=b"", headers=None, query=None, timeout=60):
        path = quote(f"/{self.bucket}" + ("" if key is None else f"/{key}"))
        query_text = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        timestamp, payload_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {**(headers or {}), "host": self.host, "x-amz-date": timestamp, "x-amz-content-sha256": payload_hash}
        names, scope = ";".join(sorted(headers)), f"{timestamp[:8]}/{self.environment['AWS_REGION']}/s3/aws4_request"
        canonical = "\n".join([method, path, query_text, *(f"{name}:{headers[name]}" for name in sorted(headers)), "", names, payload_hash])
        signature = ("AWS4" + self.environment["AWS_SECRET_ACCESS_KEY"]).encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.environment['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        connection = http.client.HTTPConnection(self.host, timeout=timeout)
        try:
            connection.request(method, path + ("?" + query_text if query_text else ""), body, headers)
            response = connection.getresponse()
            response.body = response.read()
            return response
        finally:
            connection.close()

    def get_status(self, *arguments, **options):
        """Returns the HTTP status, or the name of the exception."""
        try:
            return self.send_request(*arguments, **options).status
        except (OSError, http.client.HTTPException) as failure:
            return type(failure).__name__

    def put_object(self, key, body=b"content", headers=None):
        wait_until(lambda: self.get_status("PUT", key, body, headers) == 200, f"PUT {key!r}", 40)

    def rename_object(self, source, destination):
        status = self.get_status("PUT", destination, headers={"x-amz-rename-source": quote(f"{self.bucket}/{source}")}, query={"renameObject": ""})
        if status != 200:
            raise SetupError(f"the rename of {source} to {destination} returned {status}")

    def list_page(self, query):
        """Returns the key and size of each object of one page, or None if the request is refused with 400."""
        response = self.send_request("GET", None, query={"encoding-type": "url", **query})
        if response.status == 400:
            return None
        if response.status != 200:
            raise SetupError(f"a listing returned {response.status}")
        return [(unquote_plus(node.findtext("{*}Key")), int(node.findtext("{*}Size"))) for node in ElementTree.fromstring(response.body).findall("{*}Contents")]

    def list_keys(self, prefix=""):
        query, keys = {"prefix": prefix, "encoding-type": "url", "list-type": 2}, []
        while True:
            page = ElementTree.fromstring(self.send_request("GET", None, query=query).body)
            keys += [unquote_plus(node.text) for node in page.findall("{*}Contents/{*}Key")]
            if page.findtext("{*}IsTruncated") != "true":
                return keys
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")


class Cluster:
    """use_resolver maps names that end in .test to the loopback addresses of set_names. It needs cc."""

    def __init__(self, node_count=3, gateway_count=1, max_lag="1s", settings=None, use_resolver=False):
        self.launcher = os.environ["LISTGUARD"]
        self.work_directory = Path(tempfile.mkdtemp())
        self.directory = self.work_directory / "cluster"
        self.environment = {**os.environ, "AWS_EC2_METADATA_DISABLED": "true"}
        self.index_names = [f"index-{node_id}" for node_id in range(node_count)]
        self.options = ["--base-port", get_port(0), "--max-lag", max_lag, "--store-nodes", 1, "--index-nodes", node_count, "--gateways", gateway_count]
        for name, value in (settings or {}).items():
            self.options += ["--set", f"{name}={value}"]
        if use_resolver:
            library = self.work_directory / "resolver.so"
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, SUPPORT_DIRECTORY / "resolver.c", "-ldl"], check=True)
            self.environment.update(LD_PRELOAD=str(library), TEST_NAMES_FILE=str(self.work_directory / "names"))

    def set_names(self, records):
        """records maps a name to its lookup delay in seconds and its addresses. Without an address, the lookup fails."""
        temporary_file = self.work_directory / "names.new"
        temporary_file.write_text("".join(f"{name} {delay} {' '.join(addresses)}\n" for name, (delay, addresses) in records.items()))
        temporary_file.replace(self.work_directory / "names")

    def __enter__(self):
        try:
            self.start_processes(*self.options)
        except BaseException:
            self.__exit__()
            raise
        self.environment.update(re.findall(r"export (\w+)='(.*)'", (self.directory / "cluster.env").read_text()))
        self.gateway = S3Client(f"127.0.0.1:{get_port(165)}", self.environment)
        self.store = S3Client(f"127.0.0.1:{get_port(100)}", self.environment)
        return self

    def __exit__(self, *unused):
        self.run_command("cluster", "stop", "--directory", self.directory, check=False, quiet=True)
        if os.environ.get("KEEP_DIRECTORY") != "1":
            shutil.rmtree(self.work_directory, ignore_errors=True)

    def run_process(self, command, timeout, variables=None, input_text=""):
        """After a timeout, returncode is the string 'timeout'."""
        start_time = time.monotonic()
        process = subprocess.Popen(list(map(str, command)), env={**self.environment, **(variables or {})}, text=True,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            process.output, process.errors_text = process.communicate(input_text, timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            process.output, process.errors_text = process.communicate()
            process.returncode = "timeout"
        process.duration = time.monotonic() - start_time
        return process

    def run_command(self, *arguments, check=True, quiet=False, timeout=240, variables=None, input_text=""):
        process = self.run_process([self.launcher, *arguments], timeout, variables, input_text)
        if not quiet:
            text = f"listguard {' '.join(map(str, arguments[:4]))}: exit {process.returncode} after {process.duration:.1f} s {process.errors_text.strip()[-300:]!r}"
            log_message(text.replace(str(self.work_directory), "$WORK"))
        if check and process.returncode != 0:
            raise SetupError(f"listguard {arguments[0]} exited with {process.returncode}: {process.errors_text[-900:]}")
        return process

    def run_java(self, source_name, *arguments, options=(), timeout=240, variables=None):
        """Compiles and runs a program of this directory, and returns its process. results has its 'name: value' lines."""
        jar = Path(self.run_command("classpath", quiet=True).output.strip())
        class_path = f"{jar.parent.parent}/lib/*"
        source, classes = SUPPORT_DIRECTORY / source_name, self.work_directory / "classes"
        if not (classes / f"{source.stem}.class").exists():
            subprocess.run(["javac", "-encoding", "UTF-8", "-proc:none", "-nowarn", "-cp", class_path, "-d", classes, source], check=True)
        process = self.run_process(["java", *options, "-cp", f"{classes}:{class_path}", source.stem, *arguments], timeout, variables)
        process.results = dict(re.findall(r"^(\w[\w -]*): (.*)$", process.output, re.MULTILINE))
        log_message(f"{source.stem} {' '.join(map(str, arguments))}: exit {process.returncode} after {process.duration:.1f} s\n{process.output[-2500:].rstrip()}")
        if process.returncode not in (0, "timeout"):
            print(process.errors_text[-900:])
        return process

    def start_processes(self, *options, check=True):
        return self.run_command("cluster", "start", "--directory", self.directory, *options, check=check)

    def replace_index(self, incarnation=4711):
        """Kills every index node, empties its disk, and starts it to await a restore."""
        for name in self.index_names:
            self.stop_process(name)
            shutil.rmtree(self.directory / name / "data")
            settings_file = self.directory / name / f"{name}.properties"
            settings_file.write_text(re.sub(r"(?m)^cluster\.incarnation=.*\n", "", settings_file.read_text()) + f"cluster.incarnation={incarnation}\n")
        self.start_processes(check=False)

    def create_user(self, name, *rights):
        """Returns a client of the first gateway with the key pair of a new token."""
        variables = re.findall(r"(AWS_\w+)='?([^'\s]+)", self.run_command("token", "create", name, *rights, "--key-pair", quiet=True).output)
        return S3Client(self.gateway.host, {**self.environment, **dict(variables)})

    def get_process_id(self, name):
        return int((self.directory / name / "pid").read_text().split()[0])

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process_id = self.get_process_id(name)
        os.kill(process_id, signal_number)
        wait_until(lambda: not is_running(process_id), f"the exit of {name}")

    def read_log(self, name):
        return (self.directory / name / f"{name}.log").read_text().replace(str(self.work_directory), "$WORK")


def is_running(process_id):
    try:
        return len(os.listdir(f"/proc/{process_id}/task")) > 1 or Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class StoreProxy(http.server.ThreadingHTTPServer):
    """Forwards requests to the simulated store. interceptor(request) returns true if it has answered the request itself."""
    request_queue_size = 1024

    def __init__(self, address="127.0.0.1"):
        super().__init__((address, get_port(190)), ProxyRequest)
        self.endpoint = f"http://{address}:{get_port(190)}"
        self.interceptor, self.requests, self.sockets = lambda request: False, [], set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *unused):
        """A client may close its connection at any time."""

    def stop_server(self):
        self.shutdown()
        self.socket.close()
        for connection in list(self.sockets):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class ProxyRequest(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, upstream = "HTTP/1.1", True, None

    def handle_request(self):
        self.server.sockets.add(self.connection)
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.key, self.query = "/".join(unquote(urlsplit(self.path).path).split("/")[2:]), urlsplit(self.path).query
        self.is_copy = "x-amz-copy-source" in self.headers
        self.server.requests.append((self.command, self.key, self.query, {name.lower(): value for name, value in self.headers.items()}))
        if not self.server.interceptor(self):
            self.send_reply(*self.forward_request())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

    def forward_request(self):
        self.upstream = self.upstream or http.client.HTTPConnection("127.0.0.1", get_port(100), timeout=60)
        self.upstream.request(self.command, self.path, self.body, dict(self.headers))
        response = self.upstream.getresponse()
        return response.status, [header for header in response.getheaders() if header[0].lower() != "transfer-encoding"], response.read()

    def send_reply(self, status, headers, body, sent_length=None):
        self.send_response_only(status)
        for name, value in {"content-length": len(body), **{name.lower(): value for name, value in headers}}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body[:sent_length])
        self.close_connection = sent_length is not None
        return True

    def log_message(self, *unused):
        pass


def check_result(description, expected, got, passed=None):
    passed = expected == got if passed is None else passed
    print(f"{'PASS' if passed else 'FAIL'} {description}\n  expected: {str(expected)[:700]}\n  got:      {str(got)[:700]}", flush=True)
    return passed


def run_scenario(scenario):
    """Exits with 0 if scenario returns true, 1 if it returns false, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(2))
    try:
        passed = scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if passed else 1)
