"""The files that a script writes before its resumable loop, and changes in it.

A driver that is run again writes their first contents once more, and may then skip the steps that
changed them. So restart points hold the later contents, or at least say that there were any.
"""

import hashlib
import itertools
import os
import stat
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

LISTED_MAX = 1000
"""How many of a folder's files are looked at."""
_RECENT_S = 600
"""A file that is older than the process by more than this is no work of its set-up."""
_SAVED_BYTES_MAX = 128 << 10
_PAGES, _PAGE_BYTES = 64, 4096

Stamp = tuple[int, int, int, int]


def stamp(path: str) -> Stamp | None:
    """What any change to a file changes."""
    with suppress(OSError, ValueError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return None


def listed(folder: str) -> list[str]:
    """The paths of the files in `folder`, unless they are too many."""
    with suppress(OSError, ValueError), os.scandir(folder) as entries:
        return [it.path for it in itertools.islice(entries, LISTED_MAX) if it.is_file()]
    return []


class _Start(NamedTuple):
    """A digest of pages from all over the first `size` bytes of a file."""

    size: int
    digest: bytes


def _start(path: str, size: int | None = None) -> _Start | None:
    with suppress(OSError), open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size if size is None else size
        starts = range(0, size, max(size // _PAGES, _PAGE_BYTES))
        pages = (os.pread(file.fileno(), min(_PAGE_BYTES, size - at), at) for at in starts)
        return _Start(size, hashlib.sha256(b"".join(pages)).digest())
    return None


def _process_began() -> float:
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


Saved = dict[str, tuple[tuple[int, bytes], bytes | None]]
"""By path: how a file was as the loop began, and its contents now, if those are small enough."""


class PreparedFiles:
    """Those of one loop. Only the driver's own changes count, since kernels are not skipped."""

    def __init__(self, folder: str) -> None:
        self._folder, self._period = folder, (_process_began() - _RECENT_S, time.time())
        self._first: dict[str, _Start] = {}
        self._changed: set[str] = set()
        self._watched: dict[str, Stamp | None] = {}
        self._reset: dict[str, Stamp | None] = {}
        for path in listed(folder):
            self._add(path)

    def _add(self, path: str) -> None:
        with suppress(OSError, ValueError):
            found = os.stat(path)
            is_prepared = self._period[0] <= found.st_ctime <= self._period[1]
            if is_prepared and stat.S_ISREG(found.st_mode) and (first := _start(path)):
                self._first[path] = first

    def before_change(self, path: str) -> None:
        """Notes that the driver is about to replace a file."""
        if (path := os.path.abspath(path)) not in self._first and len(self._first) < LISTED_MAX:
            self._add(path)
        if path in self._first:
            self._changed.add(path)

    def watch(self) -> None:
        """Notes that no kernel is running, so that any change is the driver's until `compare`."""
        self.compare()
        self._watched = {path: stamp(path) for path in self._first.keys() - self._changed}

    def compare(self, goes_on: bool = False) -> None:
        """Finds the changes that were not heard. A file that has only grown is taken for a log."""
        for path, before in self._watched.items():
            if stamp(path) != before and _start(path, self._first[path].size) != self._first[path]:
                self._changed.add(path)
        if not goes_on:
            self._watched = {}

    def save(self) -> Saved:
        """What a restart point must hold."""
        self.compare(goes_on=True)
        saved: Saved = {}
        room = _SAVED_BYTES_MAX
        for path in sorted(self._changed):
            is_lost = path in self._reset and stamp(path) == self._reset[path]
            now, contents = _start(path), None
            if now and now.size <= room and not is_lost:
                with suppress(OSError):
                    contents, room = Path(path).read_bytes(), room - now.size
            if now != self._first[path] or is_lost:
                name = path.removeprefix(os.path.join(self._folder, ""))
                saved[name] = self._first[path][:], contents
        return saved

    def restore(self, saved: Saved) -> None:
        """Puts back what the skipped steps wrote, in the files that the set-up has reset."""
        for name, (first, contents) in saved.items():
            path = os.path.join(self._folder, name)
            self._first[path] = _Start(*first)
            self._changed.add(path)
            if _start(path) != first:
                continue
            if contents is None:
                self._reset[path] = stamp(path)
            else:
                Path(path).write_bytes(contents)

    def outdated(self) -> list[str]:
        """The files that could not be put back, and that the loop has not yet written again."""
        return [path for path, reset in self._reset.items() if stamp(path) == reset]
