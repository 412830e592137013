"""Cheap ways to tell whether a file has changed, and whether it has changed back."""

import fcntl
import hashlib
import os
import struct
import sys
import zlib
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

_PAGES, _PAGE_BYTES = 64, 4096

Stamp = tuple[int, int, int, int]
Place = tuple[str, int]
"""A file, and an offset in it."""
Replaced = tuple[str, tuple[int, bytes], Place | None]
"""A file that the driver has changed, its first contents, and where that driver's `Presence` is.
There is none if the driver has skipped the step that changed it."""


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


class Presence:
    """A shared lock far beyond the end of the script, which shows to any machine that a driver
    is still running it in `folder`."""

    def __init__(self, folder: str) -> None:
        script = os.path.abspath(getattr(sys.modules.get("__main__"), "__file__", None) or "")
        offset = (1 << 40) + zlib.crc32(os.fsencode(folder))
        self.place = script if os.path.isfile(script) else folder, offset
        self._file: int | None = None

    def show(self) -> None:
        with suppress(OSError):
            if self._file is None:
                self._file = os.open(self.place[0], os.O_RDONLY)
                _lock(self._file, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, self.place[1])

    def hide(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None


def is_present(place: Place) -> bool:
    """Whether a `Presence` is shown there. It is not where files cannot be locked."""
    with suppress(OSError):
        file = os.open(place[0], os.O_RDONLY)
        try:
            return _lock(file, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, place[1]) != fcntl.F_UNLCK
        finally:
            os.close(file)
    return False


def _lock(file: int, command: int, kind: int, offset: int) -> int:
    answer = fcntl.fcntl(file, command, struct.pack("hhqqq", kind, os.SEEK_SET, offset, 1, 0))
    return int(struct.unpack_from("h", answer)[0])
