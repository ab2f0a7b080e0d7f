import collections
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import dask.dataframe
import pandas
import polars
import pyarrow.fs
import pytest

from listguard import stage_append, stage_overwrite

PARTITION_COUNT = 4
ROW_COUNT = 100
POLARS_OPTIONS = {
    "aws_endpoint_url": os.environ["LISTGUARD_GATEWAY_ENDPOINT"],
    "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
    "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
    "aws_region": os.environ["AWS_REGION"],
    "aws_allow_http": "true",
}


def create_rows(version):
    return pandas.DataFrame(
        {"day": [row % PARTITION_COUNT for row in range(ROW_COUNT)], "version": version}
    )


def write_with_pandas(rows, output):
    rows.to_parquet(output.url, partition_cols=["day"])


def write_with_polars(rows, output):
    polars.from_pandas(rows).write_parquet(
        output.s3_url, partition_by="day", storage_options=POLARS_OPTIONS
    )


def write_with_dask(rows, output):
    dask.dataframe.from_pandas(rows, npartitions=PARTITION_COUNT).to_parquet(output.url)


def read_with_pandas(table):
    return pandas.read_parquet(f"listguard://{table}")["version"]


def read_with_polars(table):
    return polars.read_parquet(f"s3://{table}/**/*.parquet", storage_options=POLARS_OPTIONS)[
        "version"
    ]


def read_with_dask(table):
    return dask.dataframe.read_parquet(f"listguard://{table}")["version"].compute()


LIBRARIES = pytest.mark.parametrize(
    ("write_rows", "read_versions"),
    [
        (write_with_pandas, read_with_pandas),
        (write_with_polars, read_with_polars),
        (write_with_dask, read_with_dask),
    ],
    ids=["pandas", "polars", "dask"],
)


@LIBRARIES
def test_readers_see_only_the_old_or_the_new_rows(root, write_rows, read_versions):
    table = f"{root}/events"
    stopped = threading.Event()

    def overwrite_table(version):
        with stage_overwrite(table) as output:
            write_rows(create_rows(version), output)

    def read_until_stopped():
        results = []
        while not results or not stopped.is_set():
            try:
                results.append(collections.Counter(read_versions(table)))
            except OSError as error:
                # The files that it listed were replaced. Only a snapshot keeps them readable.
                assert isinstance(error, FileNotFoundError) or "not found" in str(error)
        return results

    overwrite_table(0)
    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read_until_stopped) for _ in range(2)]
        try:
            for version in range(1, 9):
                overwrite_table(version)
                assert collections.Counter(read_versions(table)) == {version: ROW_COUNT}
        finally:
            stopped.set()
    for reader in readers:
        assert {tuple(counts.values()) for counts in reader.result()} == {(ROW_COUNT,)}


@LIBRARIES
def test_concurrent_appends_all_add_their_rows(file_system, root, write_rows, read_versions):
    def append_rows(version):
        with stage_append(f"{root}/events") as output:
            write_rows(create_rows(version), output)

    with ThreadPoolExecutor() as pool:
        list(pool.map(append_rows, range(4)))
    counts = collections.Counter(read_versions(f"{root}/events"))
    assert counts == dict.fromkeys(range(4), ROW_COUNT)
    assert file_system.ls(root) == [f"{root}/events"]


def test_overwrite_reuses_no_name(file_system, root):
    names = set()
    for _ in range(2):
        with stage_overwrite(f"{root}/events") as output:
            file_system.pipe({f"{output.path}/part.0": b"x", f"{output.path}/_SUCCESS": b""})
        names.update(file_system.ls(f"{root}/events"))
    assert len(names) == 3
    assert f"{root}/events/_SUCCESS" in names


def test_killed_writer_of_a_partition_leaves_no_row(root):
    with stage_overwrite(f"{root}/events/region=1") as output:
        write_with_dask(create_rows(0), output)
    program = (
        "import os, signal, sys, listguard, pandas\n"
        "with listguard.stage_overwrite(sys.argv[1]) as output:\n"
        "    pandas.DataFrame({'version': [1]}).to_parquet(output.url + '/part.parquet')\n"
        "    os.kill(os.getpid(), signal.SIGKILL)\n"
    )
    writer = subprocess.run([sys.executable, "-c", program, f"{root}/events/region=1"])
    assert writer.returncode == -signal.SIGKILL
    for read_versions in (read_with_pandas, read_with_polars, read_with_dask):
        assert collections.Counter(read_versions(f"{root}/events")) == {0: ROW_COUNT}


@pytest.mark.parametrize(
    ("name", "raises", "expected_error"),
    [
        ("/part", True, ZeroDivisionError),
        (None, False, FileNotFoundError),
        ("", False, NotADirectoryError),
        ("/_metadata", False, ValueError),
    ],
)
def test_failed_overwrite_changes_nothing(
    file_system, root, read_tree, name, raises, expected_error
):
    file_system.pipe(f"{root}/events/old", b"old")
    with pytest.raises(expected_error), stage_overwrite(f"{root}/events") as output:
        if name is not None:
            file_system.pipe(output.path + name, b"new")
        if raises:
            raise ZeroDivisionError
    assert read_tree() == {"events/old": "old"}


def test_job_whose_directory_was_removed_publishes_nothing(file_system, root, read_tree):
    file_system.pipe({f"{root}/events/day=1/old": b"old", f"{root}/new/day=1/other": b"other"})
    with (
        pytest.raises(FileNotFoundError, match="during the job"),
        stage_overwrite(f"{root}/events/day=1") as output,
    ):
        file_system.pipe(f"{output.path}/first", b"new")
        file_system.replace(f"{root}/new", f"{root}/events")
        file_system.pipe(f"{output.path}/second", b"new")
    assert read_tree() == {"events/day=1/other": "other"}


def test_directory_markers_are_no_output(file_system, root):
    arrow = pyarrow.fs.S3FileSystem(
        endpoint_override=os.environ["LISTGUARD_GATEWAY_ENDPOINT"],
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        region=os.environ["AWS_REGION"],
    )
    file_system.pipe(f"{root}/events/old", b"old")
    with pytest.raises(FileNotFoundError), stage_overwrite(f"{root}/events") as output:
        arrow.create_dir(f"{output.path}/day=1")
    assert file_system.find(f"{root}/events") == [f"{root}/events/old"]
    assert not [path for path in file_system.find(root) if "_temporary" in path]
