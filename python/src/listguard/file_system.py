"""The fsspec file system `listguard://`."""

import errno
import glob
import os
import posixpath
import urllib.parse
import uuid
from contextvars import ContextVar
from typing import Any, Literal

from fsspec.asyn import sync
from fsspec.utils import stringify_path
from s3fs import S3FileSystem

RenameMode = Literal["REPLACE", "MERGE"]
PathLike = str | os.PathLike[str]

_ENDPOINT_VARIABLE = "LISTGUARD_GATEWAY_ENDPOINT"
_MODE_HEADER = "x-amz-listguard-rename-mode"
_rename_mode: ContextVar[RenameMode | None] = ContextVar("rename_mode", default=None)


def _add_mode_header(params: dict[str, Any], **unused: Any) -> None:
    if (mode := _rename_mode.get()) is not None:
        params["headers"][_MODE_HEADER] = mode


class ListGuardFileSystem(S3FileSystem):
    """s3fs on a gateway, with atomic renames. It takes the arguments of `S3FileSystem`.

    `endpoint_url` defaults to the variable LISTGUARD_GATEWAY_ENDPOINT. Listings are not cached by
    default, because a cached one would show files that another process has deleted.
    """

    protocol = ("listguard", "s3", "s3a")

    def __init__(self, endpoint_url: str | None = None, **options: Any) -> None:
        endpoint_url = (
            endpoint_url
            or (options.get("client_kwargs") or {}).get("endpoint_url")
            or os.environ.get(_ENDPOINT_VARIABLE)
        )
        if not endpoint_url:
            raise ValueError(f"Pass endpoint_url, or set {_ENDPOINT_VARIABLE}")
        options.setdefault("use_listings_cache", False)
        super().__init__(endpoint_url=endpoint_url, **options)

    def mv(
        self,
        path1: PathLike | list[str],
        path2: PathLike | list[str],
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Atomically moves a file or a directory.

        As in fsspec, a directory `path2` receives `path1`, or its contents if `path1` ends in "/".
        A file replaces a file. Two directories are combined as by `merge_directory`.
        Lists, globs and `maxdepth` copy and delete file by file.
        """
        if (
            isinstance(path1, list)
            or isinstance(path2, list)
            or maxdepth is not None
            or (glob.has_magic(stringify_path(path1)) and not self.exists(path1))
        ):
            super().mv(path1, path2, recursive=recursive, maxdepth=maxdepth, **options)
            return
        source, destination = self._strip_protocol(path1), self._strip_protocol(path2)
        if source == destination:
            return
        if not stringify_path(path1).endswith("/") and (
            stringify_path(path2).endswith("/") or self.isdir(destination)
        ):
            destination = posixpath.join(destination, posixpath.basename(source))
        mode = "MERGE" if self.isdir(source) else None
        sync(self.loop, self._rename, source, destination, mode)

    def replace(self, source: PathLike, destination: PathLike) -> None:
        """Atomically moves `source` to exactly `destination`, and deletes what was there."""
        sync(self.loop, self._rename, source, destination, "REPLACE")

    def merge_directory(self, source: PathLike, destination: PathLike) -> None:
        """Atomically moves everything under `source` into `destination`.

        Raises FileExistsError, and moves nothing, if both have a file of one name that does not
        start with "_".
        """
        sync(self.loop, self._rename, source, destination, "MERGE")

    async def _mv_file(self, path1: str, path2: str) -> None:
        await self._rename(path1, path2, None)

    async def _rename(
        self, source: PathLike, destination: PathLike, mode: RenameMode | None
    ) -> None:
        source_bucket, source_key, _ = self.split_path(self._strip_protocol(source))
        bucket, key, _ = self.split_path(self._strip_protocol(destination))
        if source_bucket != bucket or not source_key or not key:
            raise ValueError(f"{source} and {destination} must be paths below one bucket")
        await self.set_session()
        client = await self.get_s3(bucket)
        client.meta.events.register(
            "before-call.s3.RenameObject", _add_mode_header, unique_id=_MODE_HEADER
        )
        mode_token = _rename_mode.set(mode)
        try:
            await self._call_s3(
                "rename_object",
                Bucket=bucket,
                Key=key,
                RenameSource=urllib.parse.quote(f"{bucket}/{source_key}"),
                # With one token for all of s3fs's attempts, the gateway applies at most one.
                ClientToken=str(uuid.uuid4()),
            )
        except OSError as error:
            details = getattr(error.__cause__, "response", {}).get("Error", {})
            if details.get("Code") == "PreconditionFailed":
                raise FileExistsError(errno.EEXIST, details["Message"]) from error
            raise
        finally:
            _rename_mode.reset(mode_token)
            self.invalidate_cache()
