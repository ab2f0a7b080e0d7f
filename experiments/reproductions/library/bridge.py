"""Runs ClientBridge.java as a separate process, for the Java client's calls and the simulator's control calls."""
import collections, itertools, os, pathlib, queue, subprocess, threading
from urllib.parse import quote_plus, unquote_plus


class Bridge:
    def __init__(self, cluster, timeout_seconds=None):
        """Without timeout_seconds, the client has its default timeouts."""
        home = pathlib.Path(os.environ["LISTGUARD"]).resolve().parent.parent
        library_directory = next(home.glob("listguard-cli/target/distribution/*/lib"), home / "lib")
        command = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{library_directory}/*",
                   pathlib.Path(__file__).with_name("ClientBridge.java"), cluster.directory, *([str(timeout_seconds)] if timeout_seconds else [])]
        self.process = subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.replies, self.call_ids, self.lock = collections.defaultdict(queue.Queue), itertools.count(), threading.Lock()
        threading.Thread(target=self.read_replies, daemon=True).start()
        self.send_call("lookup", "/")

    def read_replies(self):
        for line in self.process.stdout:
            call_id, *fields = map(unquote_plus, line.rstrip("\n").split("\t"))
            if call_id.isdigit():
                self.replies.pop(int(call_id)).put(fields)

    def send_call(self, *fields):
        """Returns [status, results...]; status is OK, UNKNOWN or the error code of a call that was not applied."""
        with self.lock:
            call_id = next(self.call_ids)
            reply = self.replies[call_id]
            self.process.stdin.write("\t".join(quote_plus(str(field)) for field in (call_id, *fields)) + "\n")
        return reply.get(timeout=400)

    def require_call(self, *fields):
        """Sends a call up to 5 times, and returns its results."""
        for _ in range(5):
            status, *results = self.send_call(*fields)
            if status == "OK":
                return results
        raise RuntimeError(f"{fields} returned {status} {results}")
