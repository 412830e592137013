"""The files that a script writes in its set-up, and changes in its resumable loop.

A driver that is run again writes their first contents once more, and may then skip steps. So a
restart point holds the files that those steps have replaced, and none is made if they are large.
Of a log, to which steps have only added, it holds the length.
"""

import hashlib
import os
import stat
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from stencil import _native
from stencil._shipping import files

_HEAD_BYTES_MAX = 16 << 20
"""A file that the set-up has given more than this is no log."""
_SAVED_BYTES_MAX = 128 << 10

Saved = dict[str, int | bytes | tuple[object, bytes | None] | None]
"""By path: a log's length, a file's contents, or None if it was removed. A tuple is from 2c8e4fa,
and ends with the contents unless those were too large."""


class _Status(NamedTuple):
    size: int
    inode: int
    changed_ns: int


def _status(path: str) -> _Status | None:
    with suppress(OSError):
        if stat.S_ISREG((found := os.stat(path)).st_mode):
            return _Status(found.st_size, found.st_ino, found.st_ctime_ns)
    return None


def _size(path: str) -> int:
    return found.size if (found := _status(path)) else 0


def _head(path: str, size: int) -> bytes | None:
    with suppress(OSError), open(path, "rb") as file:
        return hashlib.sha256(file.read(size)).digest() if size <= _HEAD_BYTES_MAX else None
    return None


class PreparedFiles:
    """Those of one job. Make it once the set-up is over."""

    @files.unobserved()
    def __init__(self, job: _native.Job) -> None:
        self._job, self._changes = job, files.changes(are_unheard_lost=True)
        self._folder = os.path.join(os.getcwd(), "")
        self._first = {path: it for path in self._changes if (it := _status(path))}
        self._heads = {path: _head(path, it.size) for path, it in self._first.items()}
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
                self._replaced.add(path)
            elif now.size > first.size and path not in self._logs:
                # The script may keep it open, so that nothing else tells the job of it.
                files.note_log(path)
                self._logs.add(path)
        if sum(map(_size, self._replaced)) <= _SAVED_BYTES_MAX:
            return None
        return (
            f"the loop changes `{max(self._replaced, key=_size)}`, which the script also writes "
            "before the loop, and which is too large for a restart point; give each version of it "
            "a name of its own"
        )

    def _is_replaced(self, path: str, now: _Status) -> bool:
        first = self._first[path]
        if now == first and first.size > _SAVED_BYTES_MAX:
            return False
        if self._heads[path] is None:
            return self._changes[path] or now.size <= first.size
        return _head(path, first.size) != self._heads[path]

    @files.unobserved()
    def save(self) -> Saved:
        """What a restart point must hold. Call it when there is no `obstacle`."""
        saved: Saved = {path: _size(path) for path in self._logs}
        for path in self._replaced:
            saved[path] = Path(path).read_bytes() if _status(path) else None
            self._job.note_restorable(path)
        return {path.removeprefix(self._folder): saved[path] for path in sorted(saved)}

    @files.unobserved()
    def restore(self, saved: Saved) -> None:
        """Puts back what the skipped steps wrote, or refuses a driver that has destroyed it."""
        for name, held in saved.items():
            path = os.path.join(self._folder, name)
            is_lost, contents = self._changes.get(path), held[1] if type(held) is tuple else held
            if isinstance(contents, bytes):
                Path(path).write_bytes(contents)
                self._replaced.add(path)
            elif held is None:
                Path(path).unlink(missing_ok=True)
                self._replaced.add(path)
            elif is_lost and not (isinstance(held, int) and _size(path) >= held):
                self._job.refuse(
                    f"the script has emptied or replaced `{path}`, and skips the steps that wrote "
                    'it. Open a log with mode "a", and clear it before the first run; '
                    "`stencil run --name` protects it. Restore the file if you can, and run the "
                    "mended script again"
                )
            elif isinstance(held, int):
                self._logs.add(path)
