"""The library of ../review-o."""
import importlib.util, sys
from pathlib import Path

specification = importlib.util.spec_from_file_location("review_o_support", Path(__file__).resolve().parent.parent / "review-o" / "support.py")
review_o_support = sys.modules["review_o_support"] = importlib.util.module_from_spec(specification)
specification.loader.exec_module(review_o_support)

from review_o_support import *


def get_instant():
    """Returns a time for --as-of that no call is near."""
    time.sleep(1.2)
    instant = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(0.3)
    return instant


def delete_keys(cluster, prefix):
    """Deletes key by key, as `aws s3 rm --recursive` does."""
    for key in cluster.gateway.list_keys(prefix):
        if cluster.gateway.get_status("DELETE", key) != 204:
            raise SetupError(f"DELETE of {key} failed")
