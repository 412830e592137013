"""The files that a script writes in its set-up, and changes later.

A driver that is run again writes their first contents once more, and may then skip the steps that
changed them. So restart points hold the later contents, or at least say that there were any.
It may even write them before it opens its job, while tasks still need the later ones. So those
tasks are told what the first contents were, and fail if they find them.
"""

import itertools
import os
import stat
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from stencil._capture.file_marks import Stamp, Start, has_contents, stamp, start_of

_LISTED_MAX = 1000
"""How many of a folder's files are looked at."""
_FILES_MAX = 100
_COMPUTED_MAX = 32
"""How many files are looked at for each launch because it may put their names together."""
_RECENT_S = 600
"""A file that is older than the process by more than this is no work of its set-up."""
_SAVED_BYTES_MAX = 128 << 10


def listed(folder: str) -> list[str]:
    """The paths of the files in `folder`, unless they are too many."""
    with suppress(OSError, ValueError), os.scandir(folder) as entries:
        return [it.path for it in itertools.islice(entries, _LISTED_MAX) if it.is_file()]
    return []


def _process_began() -> float:
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


Saved = dict[str, tuple[tuple[int, bytes], bytes | None]]
"""By path: how a file was as the loop began, and its contents now, if those are small enough."""


class PreparedFiles:
    """Those written before now. Only the driver's changes count, since tasks are not skipped."""

    def __init__(self, folder: str) -> None:
        self._folder, self._period = folder, (_process_began() - _RECENT_S, time.time())
        self._first: dict[str, Start] = {}
        self._changed: set[str] = set()
        self._watched: dict[str, Stamp | None] = {}
        self._reset: dict[str, Stamp | None] = {}
        newest_first = sorted(listed(folder), key=lambda it: -(stamp(it) or (0,))[-1])
        for path in newest_first[:_FILES_MAX]:
            self._add(path)

    def _add(self, path: str) -> None:
        with suppress(OSError, ValueError):
            found = os.stat(path)
            is_prepared = self._period[0] <= found.st_ctime <= self._period[1]
            if is_prepared and stat.S_ISREG(found.st_mode) and (first := start_of(path)):
                self._first[path] = first

    def before_change(self, path: str) -> None:
        """Notes that the driver is about to replace a file."""
        if (path := os.path.abspath(path)) not in self._first and len(self._first) < 2 * _FILES_MAX:
            self._add(path)
        if path in self._first:
            self._changed.add(path)

    def watch(self) -> None:
        """Notes that no kernel is running, so that any change is the driver's until `compare`."""
        self.compare()
        self._watched = {path: stamp(path) for path in self._first.keys() - self._changed}

    def compare(self) -> None:
        """Notes that kernels may change files from now on."""
        self._look_at(self._watched)
        self._watched = {}

    def _look_at(self, paths: Iterable[str]) -> None:
        """Finds the changes that were not heard. A file that has only grown is taken for a log."""
        for path in paths:
            first, is_touched = self._first[path], stamp(path) != self._watched[path]
            if is_touched and path not in self._changed and start_of(path, first.size) != first:
                self._changed.add(path)

    def save(self) -> Saved:
        """What a restart point must hold."""
        self._look_at(self._watched)
        saved: Saved = {}
        room = _SAVED_BYTES_MAX
        for path in sorted(self._changed):
            is_lost = path in self._reset and stamp(path) == self._reset[path]
            now, contents = start_of(path), None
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
            self._first[path] = Start(*first)
            self._changed.add(path)
            if start_of(path) != first:
                continue
            if contents is None:
                self._reset[path] = stamp(path)
            else:
                Path(path).write_bytes(contents)

    def replaced(
        self, names: frozenset[str], may_name: Callable[[str], bool]
    ) -> list[tuple[str, tuple[int, bytes]]]:
        """A kernel's files that the driver has given other contents, with their first."""
        self._look_at(it for it in self._watched if os.path.basename(it) in names)
        named = sorted(it for it in self._changed if os.path.basename(it) in names)
        named += sorted(filter(may_name, self._changed.difference(named)))[:_COMPUTED_MAX]
        # One that it has removed or emptied may be for kernels to write again.
        filled = (it for it in named if (now := stamp(it)) and now[1])
        return [(it, self._first[it][:]) for it in filled if not has_contents(it, self._first[it])]

    def outdated(self) -> dict[str, tuple[int, bytes]]:
        """The files that could not be put back, and that the loop has not yet written again, with
        their first contents."""
        return {it: self._first[it][:] for it, reset in self._reset.items() if stamp(it) == reset}
