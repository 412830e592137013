"""Reads files that may be missing, and writes files that outlive a power cut."""

from __future__ import annotations

import errno
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

FULL = errno.ENOSPC, errno.EDQUOT
FULL_PATIENCE_S = 60.0
"""An output waits so long for room on its disk, before it fails its job."""


def read_file(path: Path) -> bytes | None:
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return None


def listing(folder: Path) -> list[str]:
    """Unlike `glob`, it takes no error but a missing folder for an empty one."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return os.listdir(folder)
    return []


def replace_file(path: Path, content: bytes, draft: Path) -> None:
    """Writes a file that appears whole or not at all, and outlives a power cut."""
    draft.write_bytes(content)
    sync(draft)
    draft.replace(path)
    sync(path.parent)


def is_full(error: BaseException) -> bool:
    """Whether it, or the error that it explains, is that of a full disk."""
    return any(getattr(it, "errno", None) in FULL for it in (error, error.__context__))


def until_there_is_room(write: Callable[[], None]) -> None:
    """Calls `write`, and for some time again while its disk is full."""
    deadline_s = time.monotonic() + FULL_PATIENCE_S
    while True:
        try:
            return write()
        except Exception as error:
            if not is_full(error) or time.monotonic() > deadline_s:
                raise
        time.sleep(0.5)


def sync_ancestors(folder: Path) -> None:
    """Any of those on its file system may be new, unless they cannot even be read."""
    device = folder.stat().st_dev
    for each in folder.resolve().parents:
        if each.stat().st_dev != device:
            return
        with suppress(PermissionError):
            sync(each)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
