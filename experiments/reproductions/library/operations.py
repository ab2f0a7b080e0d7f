"""A local ListGuard cluster, its command line and signed S3 requests, with backups and restores.

LISTGUARD is the launcher, BASE_PORT the first port, and INDEX_NODES the node count (default 3).
"""
import atexit, hashlib, hmac, http.client, os, queue, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
import xml.etree.ElementTree as ElementTree
from pathlib import Path
from urllib.parse import quote, unquote_plus, urlsplit

CONTROL = os.environ.get("CONTROL") == "1"
# These settings only shorten the waits of the reconciler and of a restore.
SHORT_WAITS = {"store.longest-request": "2s", "reconciler.ownership-grace": "10s"}
if os.environ.get("SMALL_CLUSTER") == "1":
    SHORT_WAITS.update({"cluster.partitions": 3, "node.threads": 2})
START_TIME = time.monotonic()


class SetupError(Exception):
    """The trigger could not be set up."""


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def wait_until(predicate, description, timeout=120):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for: {description}")
        time.sleep(0.3)


class S3Client:
    def __init__(self, endpoint, environment):
        self.host, self.environment = urlsplit(endpoint).netloc, environment
        self.bucket = environment["LISTGUARD_BUCKET"]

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

    def require_success(self, method, key, *arguments, **options):
        response = self.send_request(method, key, *arguments, **options)
        if response.status >= 300:
            raise SetupError(f"{method} {key!r} returned {response.status}: {response.body[:400]}")
        return response

    def retry_request(self, method, key, *arguments, **options):
        """Sends an idempotent request up to five times."""
        for _ in range(4):
            try:
                return self.require_success(method, key, *arguments, **options)
            except (SetupError, OSError):
                time.sleep(2)
        return self.require_success(method, key, *arguments, **options)

    def put_object(self, key, body=None, headers=None):
        return self.retry_request("PUT", key, key.encode() if body is None else body, headers)

    def delete_object(self, key):
        return self.retry_request("DELETE", key)

    def rename_object(self, source, destination):
        return self.require_success("PUT", destination, headers={"x-amz-rename-source": quote(f"{self.bucket}/{source}")}, query={"renameObject": ""})

    def list_etags(self, prefix=""):
        """Returns the ETag of every key under prefix."""
        query, etags = {"prefix": prefix, "encoding-type": "url", "list-type": 2}, {}
        while True:
            page = ElementTree.fromstring(self.retry_request("GET", None, query=query).body)
            etags.update({unquote_plus(node.findtext("{*}Key")): node.findtext("{*}ETag").strip('"') for node in page.findall("{*}Contents")})
            if page.findtext("{*}IsTruncated") != "true":
                return etags
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")

    def list_keys(self, prefix=""):
        return sorted(self.list_etags(prefix))


class Cluster:
    def __init__(self, max_lag="1s", settings=None, launcher=None, port_offset=0, node_count=None):
        self.launcher = launcher or os.environ["LISTGUARD"]
        self.work_directory = Path(tempfile.mkdtemp())
        self.directory = self.work_directory / "cluster"
        self.environment = {**os.environ, "AWS_EC2_METADATA_DISABLED": "true"}
        self.base_port = int(os.environ["BASE_PORT"]) + port_offset
        self.index_names = [f"index-{node_id}" for node_id in range(node_count or int(os.environ.get("INDEX_NODES", "3")))]
        self.creation_options = ["--base-port", self.base_port, "--max-lag", max_lag, "--store-nodes", 1, "--index-nodes", len(self.index_names)]
        for name, value in {**SHORT_WAITS, **(settings or {})}.items():
            self.creation_options += ["--set", f"{name}={value}"]

    def __enter__(self):
        try:
            self.start_processes(*self.creation_options)
        except BaseException:
            self.__exit__()
            raise
        self.environment.update(re.findall(r"export (\w+)='(.*)'", (self.directory / "cluster.env").read_text()))
        self.gateway = S3Client(self.environment["LISTGUARD_GATEWAY_ENDPOINT"], self.environment)
        self.store = S3Client(self.environment["LISTGUARD_STORE_ENDPOINT"], self.environment)
        return self

    def __exit__(self, *unused):
        self.run_command("cluster", "stop", "--directory", self.directory, check=False)
        if os.environ.get("KEEP_DIRECTORY") != "1":
            shutil.rmtree(self.work_directory, ignore_errors=True)

    def start_command(self, *arguments, launcher=None):
        return subprocess.Popen([launcher or self.launcher, *map(str, arguments)], env=self.environment, text=True,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_command(self, *arguments, check=True, launcher=None):
        process = self.start_command(*arguments, launcher=launcher)
        process.output, process.errors_text = process.communicate()
        text = f"listguard {' '.join(map(str, arguments))[:150]}: exit {process.returncode} {process.errors_text.strip()[-260:]!r}"
        log_message(text.replace(str(self.work_directory), "$WORK"))
        if check and process.returncode != 0:
            raise SetupError(f"listguard {arguments[0]} exited with {process.returncode}: {process.errors_text[-600:]}")
        return process

    def start_processes(self, *options, check=True):
        return self.run_command("cluster", "start", "--directory", self.directory, *options, check=check)

    def get_process_id(self, name):
        return int((self.directory / name / "pid").read_text().split()[0])

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        process_ids = [self.get_process_id(name) for name in names]
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        wait_until(lambda: not any(is_running(process_id) for process_id in process_ids), f"the exit of {names}")

    def write_setting(self, name, key, value):
        settings_file = self.directory / name / f"{name}.properties"
        lines = [line for line in settings_file.read_text().splitlines() if not line.startswith(key + "=")]
        settings_file.write_text("\n".join([*lines, f"{key}={value}", ""]))

    def replace_index(self, new_incarnation=True):
        """Steps 1 and 2 of docs/operating/backup.md, "Restore", with the old settings files."""
        self.stop_processes(self.index_names)
        incarnation = random.getrandbits(62) + 1
        for name in self.index_names:
            shutil.rmtree(self.directory / name / "data")
            (self.directory / name / "data").mkdir()
            if new_incarnation:
                self.write_setting(name, "cluster.incarnation", incarnation)
        return self.start_processes(check=False)

    def take_backup(self):
        return self.run_command("backup", self.work_directory / "backups").output.strip()

    def start_paused_backup(self):
        """Starts `backup` and stops it with SIGSTOP before its first request, so that its start-up time does not matter."""
        process = self.start_command("backup", self.work_directory / "backups")
        while not any((self.work_directory / "backups").glob(".listguard-*")):
            if process.poll() is not None:
                raise SetupError("backup ended before it could be paused")
            time.sleep(0.002)
        process.send_signal(signal.SIGSTOP)
        atexit.register(process.kill)
        return process

    def restore_backup(self, backup_file):
        differences = self.run_command("restore", "--take-over", backup_file).output.splitlines()
        self.wait_until_serving()
        return differences

    def wait_until_serving(self):
        wait_until(lambda: self.gateway.send_request("GET", None, query={"list-type": 2, "max-keys": 1}).status == 200, "a listing")

    def await_convergence(self, path="/", check=True, timeout="4m"):
        return self.run_command("await-converged", "--timeout", timeout, path, check=check)

    def list_paths(self, path="/"):
        return self.run_command("ls", "-R", path).output.splitlines()


class TcpProxy:
    """Forwards listen_port to target_port on loopback. on_request sees each client chunk first. Clearing `connected` delays all bytes."""

    def __init__(self, listen_port, target_port, on_request=lambda chunk: None):
        self.target_port, self.on_request, self.connected = target_port, on_request, threading.Event()
        self.connected.set()
        self.listener = socket.create_server(("127.0.0.1", listen_port), backlog=512)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination, callback in [(client, server, self.on_request), (server, client, lambda chunk: None)]:
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, destination, callback), daemon=True).start()

    def forward_bytes(self, source, destination, callback):
        try:
            while chunk := source.recv(65536):
                callback(chunk)
                self.connected.wait()
                destination.sendall(chunk)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def is_running(process_id):
    try:
        return len(os.listdir(f"/proc/{process_id}/task")) > 1 or Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def check_result(description, expected, got):
    print(f"{'PASS' if expected == got else 'FAIL'} {description}\n  expected: {str(expected)[:700]}\n  got:      {str(got)[:700]}", flush=True)
    return expected == got


def run_scenario(scenario):
    """Exits with 0 if scenario returns true, 1 if it returns false, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(2))
    try:
        passed = scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if passed else 1)


class JavaClient:
    """Runs LabelledFileBridge.java with the libraries of a launcher's installation."""

    def __init__(self, cluster, launcher=None):
        home = Path(launcher or cluster.launcher).resolve().parent.parent
        library_directory = next(home.glob("listguard-cli/target/distribution/*/lib"), home / "lib")
        self.process = subprocess.Popen(
            ["java", "-Xmx400m", "-XX:+UseSerialGC", "-cp", f"{library_directory}/*", Path(__file__).with_name("LabelledFileBridge.java")],
            env={**cluster.environment, "LC_ALL": "C.UTF-8"}, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.replies, self.lock, self.call_count = {}, threading.Lock(), 0
        threading.Thread(target=self.read_replies, daemon=True).start()

    def read_replies(self):
        for line in self.process.stdout:
            call_id, *fields = line.rstrip("\n").split("\t")
            if call_id in self.replies:
                self.replies.pop(call_id).put(fields)

    def send_call(self, *fields):
        """Returns the outcome, followed by the fields of the result."""
        reply = queue.Queue()
        with self.lock:
            self.call_count += 1
            self.replies[str(self.call_count)] = reply
            self.process.stdin.write("\t".join([str(self.call_count), *fields]) + "\n")
            self.process.stdin.flush()
        return reply.get(timeout=300)

    def require_success(self, *fields):
        outcome, *result = self.send_call(*fields)
        if outcome != "OK":
            raise SetupError(f"{fields} returned {outcome} {result}")
        return result
