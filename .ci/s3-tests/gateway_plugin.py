"""A pytest plugin that runs s3-tests on the gateway's one bucket. It changes no test's body."""

import configparser
import os
import pathlib
import re

import pytest
from s3tests import functional

BUCKET = os.environ["LISTGUARD_BUCKET"]
SELECTED_NAMES = re.compile(
    r"test_(bucket_list|basic_key_count|object_|multi_object|(get|put|put_current|delete|copy)_object"
    r"|ranged_|atomic_|100_continue|(abort_|list_|non_)?multipart_|upload_part_copy)"
)
# The gateway refuses these features as a whole (docs/using/gateway.md).
EXCLUDED_NAMES = re.compile(r"acl|version|object_lock|sse_c|policy|tenant|aws2|diff_bucket")


def empty_bucket():
    client = functional.get_client()
    for page in client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET):
        keys = [{"Key": entry["Key"]} for entry in page.get("Contents", [])]
        if keys:
            client.delete_objects(Bucket=BUCKET, Delete={"Objects": keys})
    assert client.list_objects_v2(Bucket=BUCKET, Delimiter="/")["KeyCount"] == 0


def read_expected_failures():
    """Returns the reason for each test name."""
    sections = configparser.ConfigParser(allow_no_value=True)
    sections.read(pathlib.Path(__file__).with_name("expected-failures.ini"))
    return {name: reason for reason in sections.sections() for name in sections[reason]}


def pytest_configure():
    functional.get_new_bucket_name = lambda: BUCKET
    functional.setup = empty_bucket
    functional.teardown = lambda: None


def pytest_collection_modifyitems(config, items):
    candidates = [item for item in items if SELECTED_NAMES.match(item.name)]
    config.hook.pytest_deselected(items=[item for item in items if item not in candidates])
    items[:] = candidates
    reasons = read_expected_failures()
    for item in items:
        if EXCLUDED_NAMES.search(item.name):
            item.add_marker(pytest.mark.skip(reason="The gateway refuses this feature"))
        elif item.name in reasons:
            item.add_marker(pytest.mark.xfail(reason=reasons[item.name], strict=True))
