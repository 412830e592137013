"""The files that a resumable loop writes, and that its set-up had not.

A new driver's set-up may clear them, and nothing writes them again in the steps that it skips. So a
restart point names them. It also holds the small ones that tasks read, or that lie where the set-up
has cleared or made something. Of a log it holds the length.
"""

import glob
import logging
import os
from collections import Counter
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any

from stencil import _native
from stencil._shipping import file_contents, files, left_behind
from stencil._shipping.file_contents import Contents
from stencil._shipping.left_behind import Source

_PATHS_MAX = 512
_NEIGHBOURS_MAX = 128
"""So many paths are enough to tell that their folder has been cleared."""


class LoopFiles:
    """Those of one job. Make it once the set-up is over."""

    @files.unobserved()
    def __init__(self, job: _native.Job) -> None:
        self._job, self._changes = job, files.changes()
        self._made = {*filter(files.has_made, self._changes)}
        self._prepared = {it for it in self._changes if os.path.isfile(it) or os.path.islink(it)}
        self._written: set[str] = set()
        self._counts: Counter[str] = Counter()
        """How many of those each folder has."""
        self._is_log: dict[str, bool] = {}

    @files.unobserved()
    def add(self, changes: dict[str, bool]) -> None:
        """Notes the paths that the loop has changed, each with whether it has only added to it."""
        for path, has_added in changes.items():
            if path in self._is_log or (has_added and len(self._is_log) < _PATHS_MAX):
                self._is_log[path] = has_added and self._is_log.get(path, True)
            folder, is_input = os.path.dirname(path), self._job.is_read_by_tasks(path)
            if path in self._prepared or not (os.path.lexists(path) or self._is_reset(path)):
                self._counts[folder] -= path in self._written
                self._written.discard(path)
            elif len(self._written) < _PATHS_MAX * (1 + is_input) and (
                is_input or self._counts[folder] < _NEIGHBOURS_MAX
            ):
                self._counts[folder] += path not in self._written
                self._written.add(path)

    def _is_reset(self, path: str) -> bool:
        """Whether the set-up has made or removed it, or a folder around it."""
        return path in self._made or not self._made.isdisjoint(map(str, Path(path).parents))

    def _is_input(self, path: str) -> bool:
        return any(map(self._job.is_read_by_tasks, (path, os.path.dirname(path))))

    def _is_drivers(self, path: str) -> bool:
        return not (files.is_in_output(path) or self._job.is_changed_by_tasks(path))

    @files.unobserved()
    def save(self) -> dict[str, Any]:
        """What a restart point must hold."""
        folder, room = os.path.join(os.getcwd(), ""), file_contents.SAVED_BYTES_MAX
        written: dict[str, tuple[Contents | None, bool, bool]] = {}
        paths = [(not self._is_input(it), file_contents.size(it), it) for it in self._written]
        kept_open = file_contents.open_paths() if paths else set()
        for is_result, size, path in sorted(it for it in paths if self._is_drivers(it[2])):
            is_whole = self._counts[os.path.dirname(path)] < _NEIGHBOURS_MAX
            is_wanted = not is_result or (is_whole and self._is_reset(path))
            contents = None
            with suppress(OSError):
                if is_wanted and size <= room and path not in kept_open:
                    contents, room = file_contents.read(path), room - size
            written[path.removeprefix(folder)] = contents, not is_result, self._is_reset(path)
        logs = {}
        for path in (it for it, is_log in self._is_log.items() if is_log):
            # The job itself compares the versions of a file that tasks read.
            is_own = self._is_drivers(path) and not self._job.is_read_by_tasks(path)
            if is_own and os.path.isfile(path):
                status = os.stat(path)
                logs[path.removeprefix(folder)] = status.st_size, status.st_ino, status.st_ctime_ns
        is_full = len(self._written) >= _PATHS_MAX
        crowded = [at for at, count in self._counts.items() if is_full or count >= _NEIGHBOURS_MAX]
        return {"written": written, "logs": logs, "crowded": crowded, "behind": left_behind.saved()}

    @files.unobserved()
    def restore(self, saved: dict[str, Any], folder: str) -> None:
        """Puts back what the set-up has cleared, or refuses. The point was made in `folder`."""
        self._bring_back_cleared(saved, folder)
        for name, facts in sorted(saved.get("written", {}).items(), reverse=True):
            for path in file_contents.meanings(name, folder):
                self._restore_file(path, os.path.join(folder, name), *facts)
        for name, (length, inode, *times_ns) in saved.get("logs", {}).items():
            first = os.path.join(folder, name)
            for path in file_contents.meanings(name, folder):
                if path == first and _has_rolled_over(path, length, inode, *times_ns):
                    continue
                if (size := file_contents.size(path)) >= length:
                    self._is_log[path] = True
                elif path == first and self._is_same_file(path, inode):
                    self._job.refuse(
                        f"`{path}` has {size:,} bytes, but had {length:,} after the steps that "
                        "this driver skips. Restore it, or move it away to go on with a new one, "
                        "and run the script again"
                    )
                else:
                    left_behind.add(path, Source(first, length))
        sources, folders = saved.get("behind", ({}, {}))
        for name, source in sources.items():
            for path in file_contents.meanings(name, folder):
                if not os.path.lexists(path):
                    left_behind.add(path, Source(*source))
        for name, earlier in ({it: it for it in saved.get("crowded", ())} | folders).items():
            for path in {*file_contents.meanings(name, folder)} - {earlier}:
                if _count_entries(path) < min(_count_entries(earlier), _NEIGHBOURS_MAX):
                    left_behind.add_folder(path, earlier)

    def _bring_back_cleared(self, saved: dict[str, Any], folder: str) -> None:
        """Undoes a resumed set-up's removal of the files that the point names and does not hold."""
        written = saved.get("written", {})
        names = *(name for name, it in written.items() if it[0] is None), *saved.get("crowded", ())
        named = {path for name in names for path in file_contents.meanings(name, folder)}
        for path, link in files.set_aside().items():
            is_named = len(written) >= _PATHS_MAX or named & {path, os.path.dirname(path)}
            if is_named and not os.path.lexists(path):
                os.makedirs(os.path.dirname(path), exist_ok=True)
                os.link(link, path)
                self._changes[path] = False

    def _is_same_file(self, path: str, inode: int) -> bool:
        """A new file may get the number of one that the user has removed."""
        return path not in self._made and os.path.exists(path) and os.stat(path).st_ino == inode

    def _restore_file(
        self, path: str, first: str, held: Contents | None, is_input: bool, was_reset: bool
    ) -> None:
        is_there = os.path.lexists(path)
        # A set-up that writes the file itself has been edited to do so.
        if not self._is_reset(path) or (path in self._prepared and not was_reset):
            if not is_there and path != first and not isinstance(held, bool):
                left_behind.add(path, Source(first))
        elif held is not None:
            self._prepared.discard(path)
            if file_contents.read(path) != held:
                if os.path.isfile(path):
                    file_contents.keep_copy(path)
                file_contents.put(Path(path), held)
            if held is not True:
                files.note_change(path, "replace")
        elif self._changes.get(path) or (is_input and (is_there or path in self._made)):
            self._job.refuse(
                f"the script has cleared `{path}`, and skips the steps that wrote it. Clear it "
                "before the first run, and not in the script. Restore it if it is gone, and run "
                "the mended script again"
            )
        elif not is_there:
            left_behind.add(path, Source(first))
        self.add({path: False})


def _has_rolled_over(log: str, length: int, inode: int, changed_ns: float = inf) -> bool:
    """Whether its lines have another name by now, or its logger has deleted them as too old."""
    handlers = (it() for it in [*logging._handlerList])  # type: ignore[attr-defined]
    rotated = (getattr(it, "baseFilename", "") for it in handlers if hasattr(it, "doRollover"))
    is_rotated, path = log in map(os.path.realpath, rotated), Path(log)
    for other in {*path.parent.glob(glob.escape(path.stem) + "*")} - {path}:
        with suppress(OSError):
            status = other.lstat()
            is_newer = other.name.startswith(f"{path.name}.") and status.st_ctime_ns > changed_ns
            is_same = (status.st_ino, status.st_nlink) == (inode, 1) and status.st_size >= length
            if is_same or (is_rotated and is_newer):
                return True
    return False


def _count_entries(folder: str) -> int:
    with suppress(OSError):
        return len(os.listdir(folder))
    return 0
