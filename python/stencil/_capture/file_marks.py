"""Cheap ways to tell whether a file has changed, and whether it has changed back."""

import hashlib
import os
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

_PAGES, _PAGE_BYTES = 64, 4096

Stamp = tuple[int, int, int, int]


def stamp(path: str) -> Stamp | None:
    """What any change to a file changes."""
    with suppress(OSError, ValueError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return None


class Start(NamedTuple):
    """A digest of pages from all over the first `size` bytes of a file."""

    size: int
    digest: bytes


def start_of(path: str, size: int | None = None) -> Start | None:
    """That of a file, or of so many of its first bytes. None if it cannot be read."""
    with suppress(OSError), open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size if size is None else size
        starts = range(0, size, max(size // _PAGES, _PAGE_BYTES))
        pages = (os.pread(file.fileno(), min(_PAGE_BYTES, size - at), at) for at in starts)
        return Start(size, hashlib.sha256(b"".join(pages)).digest())
    return None


def has_contents(path: str, start: tuple[int, bytes]) -> bool:
    """Whether a file seems to be the one that gave `start`. It is read only if it has changed."""
    return _start_when(path, stamp(path)) == start


@lru_cache
def _start_when(path: str, _: Stamp | None) -> Start | None:
    return start_of(path)
