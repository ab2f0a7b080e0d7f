import fsspec
import pytest

from listguard import ListGuardFileSystem


@pytest.fixture(autouse=True)
def create_files(file_system, root):
    file_system.pipe({f"{root}/new/a": b"new", f"{root}/old/b": b"old"})


def test_scheme_is_registered():
    assert isinstance(fsspec.filesystem("listguard"), ListGuardFileSystem)


def test_missing_endpoint_is_refused(monkeypatch):
    monkeypatch.delenv("LISTGUARD_GATEWAY_ENDPOINT")
    with pytest.raises(ValueError, match="LISTGUARD_GATEWAY_ENDPOINT"):
        ListGuardFileSystem(skip_instance_cache=True)


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("new", "é +%20[1]/x", "é +%20[1]/x/a"),
        ("new", "old", "old/new/a"),
        ("new/", "old", "old/a"),
        ("new/a", "old", "old/a"),
        ("new/a", "other/", "other/a"),
        ("new", "new", "new/a"),
    ],
)
def test_mv_copies_nothing(
    file_system, root, read_tree, monkeypatch, source, destination, expected
):
    monkeypatch.setattr(file_system, "copy", lambda *_, **__: pytest.fail("mv made a copy"))
    file_system.mv(f"listguard://{root}/{source}", f"{root}/{destination}", recursive=True)
    assert read_tree() == {expected: "new", "old/b": "old"}


def test_mv_expands_a_glob(file_system, root, read_tree):
    file_system.mv(f"{root}/new/*", f"{root}/old/")
    assert read_tree() == {"old/a": "new", "old/b": "old"}


def test_missing_source_keeps_the_destination(file_system, root, read_tree):
    with pytest.raises(FileNotFoundError):
        file_system.replace(f"{root}/missing", f"{root}/old")
    assert read_tree() == {"new/a": "new", "old/b": "old"}


def test_merge_with_a_taken_name_moves_nothing(file_system, root, read_tree):
    file_system.pipe(f"{root}/new/b", b"new")
    with pytest.raises(FileExistsError, match="old/b"):
        file_system.merge_directory(f"{root}/new", f"{root}/old")
    assert read_tree() == {"new/a": "new", "new/b": "new", "old/b": "old"}


def test_listing_omits_a_file_that_another_client_deleted(file_system, root):
    file_system.pipe(f"{root}/old/c", b"old")
    assert len(file_system.ls(f"{root}/old")) == 2
    ListGuardFileSystem(skip_instance_cache=True).rm_file(f"{root}/old/b")
    assert file_system.ls(f"{root}/old") == [f"{root}/old/c"]
