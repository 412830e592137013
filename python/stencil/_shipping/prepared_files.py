"""The files that a script writes in its set-up, and changes in its resumable loop.

A driver that is run again writes their first contents once more. So it may not skip a step that has
replaced one. It may skip steps that have only added to a log, unless it has emptied that log.
"""

import hashlib
import os
import stat
from contextlib import suppress
from typing import NamedTuple

from stencil import _native
from stencil._shipping import files

_HEAD_BYTES_MAX = 16 << 20
"""A file that the set-up has given more than this is no log."""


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
        self._first = {path: it for path in self._changes if (it := _status(path))}
        self._heads = {path: _head(path, it.size) for path, it in self._first.items()}
        self._checked: dict[str, _Status] = {}
        self._replaced: str | None = None
        self._logs: set[str] = set()

    @files.unobserved()
    def obstacle(self) -> str | None:
        """Why a driver that skipped the steps so far would find other files than this one."""
        self._replaced = self._replaced or next(filter(self._is_replaced, self._first), None)
        return self._replaced and (
            f"the loop changes `{self._replaced}`, which the script also writes before the loop, "
            "and which a stencil.State cannot restore; give each version of it a name of its own"
        )

    def _is_replaced(self, path: str) -> bool:
        first, now = self._first[path], _status(path)
        if (now and now == self._checked.get(path)) or self._job.is_changed_by_tasks(path):
            return False
        if not now:
            return True
        self._checked[path] = now
        if self._heads[path] is None:
            return now != first and (self._changes[path] or now.size <= first.size)
        return _head(path, first.size) != self._heads[path]

    @files.unobserved()
    def save(self) -> dict[str, int]:
        """What a restart point must hold: the length of each log."""
        grown = {path for path, it in self._checked.items() if it.size > self._first[path].size}
        # The script may keep them open, so that nothing else tells the job of them.
        for path in grown - self._logs:
            files.note_log(path)
        self._logs |= grown
        return {path: _size(path) for path in sorted(self._logs)}

    @files.unobserved()
    def check(self, lengths: dict[str, int]) -> None:
        """Refuses a driver that skips to a point with these lengths, if it has emptied a log."""
        self._logs.update(lengths)
        for path, length in lengths.items():
            if self._changes.get(path) and _size(path) < length:
                self._job.refuse(
                    f"the script has emptied `{path}`, and skips the steps that wrote {length:,} "
                    'bytes of it. Open a log with mode "a", and clear it before the first run; '
                    "`stencil run --name` protects it. Restore the file if you can, and run the "
                    "mended script again"
                )
