"""Writes a table's files out of sight, and publishes them at one instant."""

import contextlib
import hashlib
import logging
import posixpath
import secrets
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone

from listguard.file_system import ListGuardFileSystem, PathLike

_RENAME_THREAD_COUNT = 32
_LOGGER = logging.getLogger(__name__)


@dataclass(frozen=True)
class StagedOutput:
    """The directory to write into, as `BUCKET/KEY` and as two URLs."""

    path: str

    @property
    def url(self) -> str:
        """For libraries that use fsspec, such as pandas and Dask."""
        return f"listguard://{self.path}"

    @property
    def s3_url(self) -> str:
        """For libraries with an S3 client of their own, which must use the gateway's endpoint."""
        return f"s3://{self.path}"


@contextlib.contextmanager
def stage_overwrite(
    path: PathLike, file_system: ListGuardFileSystem | None = None, *, keep_names: bool = False
) -> Iterator[StagedOutput]:
    """Replaces the directory `path` with the files that the block writes, unless it raises.

    Raises FileNotFoundError, and keeps `path`, if the block wrote no file. Unless `keep_names`,
    each data file's name gets a prefix that is unique to the commit.
    """
    file_system = file_system or ListGuardFileSystem()
    with _stage_output(path, file_system, keep_names, file_system.replace) as output:
        yield output
        if not _find_files(file_system, output):
            raise FileNotFoundError(f"No file was written to {output.url}, so {path} is unchanged")


@contextlib.contextmanager
def stage_append(
    path: PathLike, file_system: ListGuardFileSystem | None = None, *, keep_names: bool = False
) -> Iterator[StagedOutput]:
    """Adds the files that the block writes to the directory `path`, unless it raises.

    `keep_names` is as for `stage_overwrite`. Raises FileExistsError, and adds nothing, if a name is
    taken.
    """
    file_system = file_system or ListGuardFileSystem()
    with _stage_output(path, file_system, keep_names, file_system.merge_directory) as output:
        yield output


@contextlib.contextmanager
def _stage_output(
    path: PathLike,
    file_system: ListGuardFileSystem,
    keep_names: bool,
    publish_directory: Callable[[str, str], None],
) -> Iterator[StagedOutput]:
    destination: str = file_system._strip_protocol(path)
    parent, name = posixpath.split(destination)
    if not parent:
        raise ValueError(f"path must name a directory below the bucket, not {path!r}")
    job_id = f"{datetime.now(timezone.utc):%Y%m%dT%H%M%S}-{secrets.token_hex(6)}"
    # The index lists `_0` as empty under a name of this form, which JobDirectories.java defines.
    name_hash = int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little")
    job_directory = f"{parent}/_temporary-{job_id}-{name_hash:016x}"
    output = StagedOutput(f"{job_directory}/_0/output")
    # A put creates missing parents, so only this file shows that the directory was never removed.
    start_marker = f"{job_directory}/_0/started"
    try:
        file_system.pipe_file(start_marker, b"")
        yield output
        files = _find_files(file_system, output)
        if not file_system.exists(start_marker):
            raise FileNotFoundError(
                f"{job_directory} was deleted or renamed during the job, so {path} is unchanged"
            )
        if files:
            if not keep_names:
                _prefix_names(file_system, output, files, f"{job_id}-")
            publish_directory(output.path, destination)
    finally:
        _delete_job(file_system, job_directory)


def _find_files(file_system: ListGuardFileSystem, output: StagedOutput) -> list[str]:
    """Omits directory markers."""
    return [file for file in file_system.find(output.path) if not file.endswith("/")]


def _prefix_names(
    file_system: ListGuardFileSystem, output: StagedOutput, files: list[str], prefix: str
) -> None:
    """Keeps a reader that listed the old files from opening a new one under the same name."""
    if files == [output.path]:
        raise NotADirectoryError(f"Write files below {output.url}, not to that path itself")
    if f"{output.path}/_metadata" in files:
        raise ValueError("Parquet's _metadata file names the data files; pass keep_names=True")

    def prefix_name(file: str) -> None:
        directory, name = posixpath.split(file)
        if not name.startswith(("_", ".")):
            file_system.replace(file, f"{directory}/{prefix}{name}")

    with ThreadPoolExecutor(_RENAME_THREAD_COUNT) as pool:
        list(pool.map(prefix_name, files))


def _delete_job(file_system: ListGuardFileSystem, job_directory: str) -> None:
    """Never raises OSError, which would hide the block's exception or a successful commit."""
    bucket, job_key, _ = file_system.split_path(job_directory)
    try:
        if file_system.exists(f"{job_directory}/_0/output"):
            file_system.rm(f"{job_directory}/_0/output", recursive=True)
        # Some libraries, such as pyarrow, put a marker for each directory.
        names = ("_0/output/", "_0/started", "_0/", "")
        objects = [{"Key": f"{job_key}/{name}"} for name in names]
        file_system.call_s3("delete_objects", Bucket=bucket, Delete={"Objects": objects})
    except OSError as error:
        _LOGGER.warning("Cannot delete %s: %s", job_directory, error)
