"""Keeps a driver that has been replaced from changing a store.

Every change goes through a folder of *drafts*, which is one driver's own, and which its successor
removes.
"""

from __future__ import annotations

import fcntl
import os
import secrets
import shutil
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from stencil._io.disk import listing, sync
from stencil._io.workspace import workspaces
from stencil.errors import BadInput, Refused

DRAFTS = "driver-"
"""How the name of such a folder begins."""
_LOCK = "lock"
"""A file in that folder, which is locked while its driver lives."""


class Drafts:
    """One driver's access to a store."""

    def __init__(self, root: Path, workspace: str) -> None:
        self._root = root
        self._renames: list[tuple[Path, Path]] | None = None
        self.folder = root / workspace / f"{DRAFTS}{secrets.token_hex(8)}"
        self.folder.mkdir(parents=True)
        lock = os.open(self.folder / _LOCK, os.O_RDWR | os.O_CREAT, 0o666)
        self.release = weakref.finalize(self, os.close, lock)
        """Says that the driver will publish no more."""
        self.release.atexit = False
        with suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def put_off_renames(self) -> list[tuple[Path, Path]]:
        """From now on changes are only drafted. Their renames are added to the returned list."""
        self._renames = []
        return self._renames

    def write(self, key: str, content: bytes) -> None:
        """Replaces a file of the store, unless another driver has taken over."""
        with self.replacing(self._root / key) as file:
            file.write(content)

    @contextmanager
    def replacing(self, path: Path) -> Iterator[BinaryIO]:
        """The same, for a file that is written bit by bit. It outlives a power cut."""
        draft = self.folder / f"draft-{len(self._renames or ())}"
        try:
            with open(draft, "wb") as file:
                yield file
            sync(draft)
            if self._renames is None:
                draft.replace(path)
                sync(path.parent)
            else:
                self._renames.append((draft, path))
        except FileNotFoundError:
            raise taken_over(self._root) from None

    @property
    def are_renames_put_off(self) -> bool:
        return self._renames is not None

    def fenced(self, file: Path) -> Path:
        """A path to a file in the workspace that works only as long as the drafts exist."""
        return self.folder / ".." / file.name

    def delete(self, path: Path) -> None:
        """Deletes a file or a folder if it exists, unless another driver has taken over."""
        deleted = self.folder / f"deleted-{secrets.token_hex(8)}"
        if self._renames is not None:
            return self._renames.append((path, deleted))
        with suppress(FileNotFoundError):
            if path.rename(deleted).is_dir() and not deleted.is_symlink():
                shutil.rmtree(deleted, ignore_errors=True)
            else:
                deleted.unlink()


def all_drafts(root: Path) -> list[Path]:
    """The folders of all the drivers that can change a store."""
    found = (it / name for it in workspaces(root) for name in listing(it))
    return [it for it in found if it.name.startswith(DRAFTS)]


def has_live_driver(root: Path) -> bool:
    """Whether some driver is known to be publishing the records of a store."""
    for folder in all_drafts(root):
        with suppress(OSError), open(folder / _LOCK, "rb") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
    return False


def revoke(folder: Path) -> None:
    """Removes another driver's drafts. The rename ends its access in one step."""
    with suppress(FileNotFoundError):
        shutil.rmtree(folder.rename(folder.with_name(f"old-{folder.name}")), ignore_errors=True)


def taken_over(root: Path) -> Refused:
    """The error for a driver that has lost its access."""
    return Refused(f"{root} was removed, or another driver has taken it over")


def not_whole(path: Path, record: int) -> BadInput:
    """The error for a resume whose output lacks a part of a record from before the export."""
    return BadInput(
        f"{path} no longer has the exported job's record {record} in full, as if it had been "
        "copied while that job wrote; put back a whole copy, or name a new folder"
    )
