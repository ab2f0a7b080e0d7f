"""The tests need the environment of a cluster with a gateway, which ExternalClientsIT provides."""

import os
import uuid

import pytest

from listguard import ListGuardFileSystem


@pytest.fixture
def file_system():
    return ListGuardFileSystem()


@pytest.fixture
def root():
    return f"{os.environ['LISTGUARD_BUCKET']}/python-{uuid.uuid4()}"


@pytest.fixture
def read_tree(file_system, root):
    def read_files():
        return {
            path.removeprefix(f"{root}/"): file_system.cat_file(path).decode()
            for path in file_system.find(root)
        }

    return read_files
