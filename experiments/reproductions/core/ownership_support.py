"""Starts a second cluster on the first one's bucket."""
import contextlib, os
from library.scenario import Cluster


@contextlib.contextmanager
def start_second_cluster(first, max_lag, settings=()):
    directory, variables = str(first.directory.with_name("second")), first.environment
    settings = [*settings, *os.environ.get("SETTINGS", "").split(), "store.endpoint=" + variables["LISTGUARD_STORE_ENDPOINT"], "store.bucket=" + variables["LISTGUARD_BUCKET"],
                "store.access-key=" + variables["AWS_ACCESS_KEY_ID"], "store.secret-key=" + variables["AWS_SECRET_ACCESS_KEY"]]
    try:
        first.require_command("cluster", "start", "--directory", directory, "--base-port", str(int(os.environ["BASE_PORT"]) + 30), "--max-lag", max_lag,
                              "--store-nodes", "0", "--gateways", "0", *(f"--set={setting}" for setting in settings))
        yield Cluster(directory)
    finally:
        first.run_command("cluster", "stop", "--directory", directory)
