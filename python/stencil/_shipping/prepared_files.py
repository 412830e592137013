"""The files that a script writes in its set-up, and changes in its resumable loop.

A driver that is run again writes their first contents once more, and may then skip steps. So a
restart point holds the files that those steps have replaced, and none is made if they are large.
Of a log, to which steps have only added, it holds the length. Such a file is put back only over
what the new driver's own set-up has just written.
"""

import hashlib
import os
import stat
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from stencil import _native
from stencil._shipping import file_contents, files
from stencil._shipping.file_contents import SAVED_BYTES_MAX, Contents
from stencil._shipping.file_contents import size as _size

_HEAD_BYTES_MAX = 16 << 20
"""A file that the set-up has given more than this is no log."""

Mark = tuple[int, bytes | None]
"""A file's length as the loop began, and its digest unless it is huge."""
Saved = dict[str, int | tuple[Mark, Contents | None] | None]
"""By path: a log's length, or what the set-up and the loop left. Earlier releases saved no contents
for a large file, and None for a dataset that the loop updated."""


class _Status(NamedTuple):
    size: int
    inode: int
    changed_ns: int


def _status(path: str) -> _Status | None:
    with suppress(OSError):
        if stat.S_IFMT((found := os.lstat(path)).st_mode) in (stat.S_IFREG, stat.S_IFLNK):
            return _Status(found.st_size, found.st_ino, found.st_ctime_ns)
    return None


def _head(path: str, size: int) -> bytes | None:
    if os.path.islink(path):
        return os.readlink(os.fsencode(path))
    with suppress(OSError):
        if size <= _HEAD_BYTES_MAX:
            return hashlib.sha256(file_contents.read_bytes(path, size)).digest()
    return None


class PreparedFiles:
    """Those of one job. Make it once the set-up is over."""

    @files.unobserved()
    def __init__(self, job: _native.Job) -> None:
        self._job, self._changes = job, files.changes(are_unheard_lost=True)
        self._folder = os.path.join(os.getcwd(), "")
        self._first = {path: it for path in self._changes if (it := _status(path))}
        self._marks = {path: (it.size, _head(path, it.size)) for path, it in self._first.items()}
        self._made = {*filter(files.has_made, self._changes)}
        self._replaced: set[str] = set()
        self._logs: set[str] = set()

    @files.unobserved()
    def obstacle(self) -> str | None:
        """Why a driver that skipped the steps so far would find other files than this one."""
        for path, first in self._first.items():
            now = _status(path)
            if files.is_in_output(path) or self._job.is_changed_by_tasks(path):
                self._replaced.discard(path)
            elif not now or path in self._replaced or self._is_replaced(path, now):
                if self._is_reset(path):
                    self._replaced.add(path)
            elif now.size > first.size and path not in self._logs:
                # The script may keep it open, so that nothing else tells the job of it.
                files.note_change(path, "add")
                self._logs.add(path)
        if sum(map(_size, self._replaced)) > SAVED_BYTES_MAX:
            path, why = max(self._replaced, key=_size), "is too large for a restart point"
        elif self._replaced and (kept_open := self._replaced & file_contents.open_paths()):
            path, why = min(kept_open), "no restart point can hold while it is open"
        else:
            return None
        return (
            f"the loop changes `{path}`, which the script also writes before the loop, and which "
            f"{why}; give each version of it a name of its own"
        )

    def _is_reset(self, path: str) -> bool:
        return path in self._first and (path in self._made or self._changes[path])

    def _is_replaced(self, path: str, now: _Status) -> bool:
        first, (_, head) = self._first[path], self._marks[path]
        if now == first and first.size > SAVED_BYTES_MAX:
            return False
        if head is None:
            return self._changes[path] or now.size <= first.size
        return _head(path, first.size) != head

    @files.unobserved()
    def save(self) -> Saved:
        """What a restart point must hold. Call it when there is no `obstacle`."""
        saved: Saved = {path: _size(path) for path in self._logs}
        for path in self._replaced:
            saved[path] = self._marks[path], file_contents.read(path)
            self._job.note_restorable(path)
        return {path.removeprefix(self._folder): saved[path] for path in sorted(saved)}

    @files.unobserved()
    def restore(self, saved: Saved, folder: str) -> None:
        """Puts back what the skipped steps wrote, or refuses a driver that has destroyed it."""
        for path, held in [(at, it) for k, it in saved.items() for at in self._find(k, it, folder)]:
            if held is None:
                continue
            if isinstance(held, int) and (_size(path) >= held or not self._changes.get(path)):
                self._logs.add(path)
            elif not isinstance(held, int) and held[1] is not None:
                self._put_back(path, held[0], held[1])
            elif self._changes.get(path):
                self._job.refuse(
                    f"the script has emptied or replaced `{path}`, and skips the steps that wrote "
                    'it. Open a log with mode "a", and clear it before the first run; '
                    "`stencil run --name` protects it. Restore the file if you can, and run the "
                    "mended script again"
                )

    def _find(self, name: str, held: int | tuple[Mark, object] | None, folder: str) -> list[str]:
        """Where this driver has a file that an earlier one saved while it worked in `folder`."""
        paths = file_contents.meanings(name, folder)
        if not isinstance(held, tuple) or any(map(self._is_reset, paths)):
            return paths
        # The script may have been given another folder for its files.
        alike = (path for path, mark in self._marks.items() if mark == held[0])
        return [it for it in alike if os.path.basename(it) == os.path.basename(name)]

    def _put_back(self, path: str, first: Mark, contents: Contents) -> None:
        """Leaves alone any file that this driver's set-up has not reset."""
        if not self._is_reset(path):
            return
        self._replaced.add(path)
        is_as_first = self._marks[path] == first
        if file_contents.read(path) != contents:
            if not (is_as_first or path in self._made):
                self._job.refuse(
                    f"`{path}` changed in the steps that this driver skips, and again since it "
                    "began. Under plain `python`, Stencil cannot see whether the script did that. "
                    "Continue the job with `stencil run`"
                )
            if not (is_as_first and path in self._made):
                file_contents.keep_copy(path)
            file_contents.put(Path(path), contents)
        files.note_change(path, "replace")
