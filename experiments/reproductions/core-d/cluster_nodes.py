"""Starts, signals and inspects the index nodes of a local cluster, also nodes that are added later."""
import json, os, pathlib, re, resource, shutil, signal, subprocess, time, urllib.request

from cluster_parameters import Cluster, wait_until

BASE_PORT, LISTGUARD = int(os.environ["BASE_PORT"]), os.environ["LISTGUARD"]


def parse_message(data):
    """Returns {field number: [values]} of a protobuf message."""
    fields, offset = {}, 0

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
            if data[offset - 1] < 128:
                return value

    while offset < len(data):
        tag = read_varint()
        if tag & 7 == 0:
            value = read_varint()
        else:
            size = read_varint() if tag & 7 == 2 else 4 if tag & 7 == 5 else 8
            value, offset = data[offset:offset + size], offset + size
        fields.setdefault(tag >> 3, []).append(value)
    return fields


class Nodes:
    def __init__(self, directory, founder_count, get_peer_port=lambda node: BASE_PORT + 3 * node + 1):
        self.cluster, self.directory, self.get_peer_port = Cluster(directory), pathlib.Path(directory), get_peer_port
        self.members, self.next_id, self.children = list(range(founder_count)), founder_count, {}
        home = pathlib.Path(LISTGUARD).resolve().parent.parent
        self.class_path = str(next(home.glob("listguard-cli/target/distribution/*/lib"), home / "lib")) + "/*"
        self.command = pathlib.Path(f"/proc/{self.get_process_id(0)}/cmdline").read_text().split("\0")[:-2]

    def get_path(self, node, name=""):
        return self.directory / f"index-{node}" / name

    def get_process_id(self, node):
        return int(self.get_path(node, "pid").read_text().split()[0])

    def is_running(self, node):
        if node in self.children:
            return self.children[node].poll() is None
        try:
            return pathlib.Path(f"/proc/{self.get_process_id(node)}/stat").read_text().rpartition(")")[2].split()[0] != "Z" or len(os.listdir(f"/proc/{self.get_process_id(node)}/task")) > 1
        except OSError:
            return False

    def start_node(self, node):
        if not self.is_running(node):
            with self.get_path(node, f"index-{node}.log").open("a") as log:
                self.children[node] = subprocess.Popen([*self.command, self.get_path(node, f"index-{node}.properties")], cwd=self.get_path(node), stdin=subprocess.DEVNULL,
                                                       stdout=log, stderr=log, env={**os.environ, "CLASSPATH": self.class_path})
            self.get_path(node, "pid").write_text(f"{self.children[node].pid}\n")

    def send_signal(self, node, signal_number):
        if self.is_running(node):
            os.kill(self.get_process_id(node), signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM) and not wait_until(lambda: not self.is_running(node), 60, .05):
            raise TimeoutError(f"Node {node} is running 60 s after signal {signal_number}")

    def limit_file_size(self, node):
        resource.prlimit(self.get_process_id(node), resource.RLIMIT_FSIZE, (1, 1))

    def delete_mark(self, node):
        for path in (self.directory.parent / "marks").glob(f"*-{node}.mark"):
            path.unlink()

    def empty_disk(self, node):
        shutil.rmtree(self.get_path(node, "data"), ignore_errors=True)

    def configure_node(self):
        """Writes the settings that `cluster configure-node` writes: those of the last node, with the new node added to cluster.peers."""
        node, self.next_id = self.next_id, self.next_id + 1
        self.get_path(node).mkdir()
        shutil.copy(self.get_path(0, "jvm.options"), self.get_path(node))
        text = self.get_path(node - 1, f"index-{node - 1}.properties").read_text()
        text = re.sub(r"(?m)^(cluster.peers=.*)", rf"\1,{node}=127.0.0.1:{self.get_peer_port(node)}", text)
        values = {"id": node, **{f"{name}-address": f"127.0.0.1:{BASE_PORT + 3 * node + index}" for index, name in enumerate(("client", "peer", "http"))}}
        for name, value in values.items():
            text = re.sub(rf"(?m)^node\.{name}=.*", f"node.{name}={value}", text)
        self.get_path(node, f"index-{node}.properties").write_text(text)
        return node

    def is_live(self, node):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{BASE_PORT + 3 * node + 2}/live", timeout=2).status == 200
        except OSError:
            return False

    def get_endpoints(self):
        return ",".join(f"127.0.0.1:{BASE_PORT + 3 * node}" for node in self.members)

    def start_command(self, *arguments):
        return subprocess.Popen([LISTGUARD, *map(str, arguments)], env={**self.cluster.environment, "LISTGUARD_ENDPOINTS": self.get_endpoints()},
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def read_status(self):
        output = self.start_command("status", "--json").communicate()[0]
        return json.JSONDecoder().raw_decode(output[output.index("{"):])[0] if '"nodes"' in output else {"nodes": [], "available": False, "output": output}

    def read_groups(self):
        """Returns (target ids, previous ids) of each group, from the latest topology file."""
        topologies = []
        for path in self.directory.glob("index-*/data/topology"):
            try:
                topologies.append(parse_message(parse_message(path.read_bytes())[1][0]))
            except (OSError, KeyError):
                pass
        groups = map(parse_message, max(topologies, key=lambda topology: topology.get(1, [0])[0])[4])
        return [(list(group[1][0]), list(group.get(2, [b""])[0])) for group in groups]

    def is_moving(self):
        return any(previous_ids for _, previous_ids in self.read_groups())

    def is_healthy(self):
        """Returns whether no replica moves, and each group has a leader and two followers on members."""
        if self.is_moving():
            return False
        status, groups = self.read_status(), self.read_groups()
        roles = {(node["node_id"], group["group_id"]): group["role"] for node in status["nodes"] for group in node["groups"]}
        return (status["available"] and not any(node["error"] for node in status["nodes"]) and not self.is_moving()
                and all(set(target_ids) <= set(self.members) and sorted(roles.get((node, index), "") for node in target_ids) == ["follower", "follower", "leader"]
                        for index, (target_ids, _) in enumerate(groups)))

    def kill_all(self):
        for node in range(self.next_id):
            self.send_signal(node, signal.SIGKILL)
