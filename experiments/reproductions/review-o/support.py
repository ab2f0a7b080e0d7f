"""The library of ../review-m."""
import importlib.util, sys
from pathlib import Path

specification = importlib.util.spec_from_file_location("review_m_support", Path(__file__).resolve().parent.parent / "review-m" / "support.py")
review_m_support = sys.modules["review_m_support"] = importlib.util.module_from_spec(specification)
specification.loader.exec_module(review_m_support)

from review_m_support import *

HISTORY_PREFIX = ".listguard/history/"
FAST_RESTORE_SETTINGS = {"store.longest-request": "1s", "reconciler.ownership-grace": "10s", "reconciler.upload-lease-percent": 200}


def read_files(cluster, prefix):
    """Maps each key that the gateway lists under prefix, except markers, to its content."""
    return {key: cluster.gateway.send_request("GET", key).body.decode() for key in cluster.gateway.list_keys(prefix) if not key.endswith("/")}


def connect_file_system(cluster):
    """Needs the package `listguard`."""
    import listguard
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    environment = cluster.environment
    return listguard.ListGuardFileSystem(endpoint_url=f"http://{cluster.gateway.host}", key=environment["AWS_ACCESS_KEY_ID"],
                                         secret=environment["AWS_SECRET_ACCESS_KEY"], client_kwargs={"region_name": environment["AWS_REGION"]})
