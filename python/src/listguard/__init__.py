"""Atomic renames and commits through a ListGuard gateway."""

from listguard.file_system import ListGuardFileSystem
from listguard.staging import StagedOutput, stage_append, stage_overwrite

__all__ = ["ListGuardFileSystem", "StagedOutput", "stage_append", "stage_overwrite"]
