"""The files that a script writes in its set-up, and changes in its resumable loop.

A driver that is run again writes their first contents once more, and may then skip steps. So a
restart point holds the files that those steps have replaced, and none is made if they are large.
Of a log, to which steps have only added, it holds the length. Such a file is put back only over
what the new driver's own set-up has just written.
"""

import hashlib
import os
import shutil
import stat
import sys
from contextlib import suppress
from pathlib import Path
from secrets import token_hex
from typing import Literal, NamedTuple

from stencil import _native
from stencil._shipping import files

_HEAD_BYTES_MAX = 16 << 20
"""A file that the set-up has given more than this is no log."""
_SAVED_BYTES_MAX = 128 << 10

Mark = tuple[int, bytes | None]
"""A file's length as the loop began, and its digest unless it is huge."""
Contents = bytes | str | Literal[False]
"""Those of a file, the target of a link, or False if there is neither."""
Saved = dict[str, int | tuple[Mark, Contents | None]]
"""By path: a log's length, or what the set-up and the loop left. Earlier releases saved None for
a large file."""


class _Status(NamedTuple):
    size: int
    inode: int
    changed_ns: int


def _status(path: str) -> _Status | None:
    with suppress(OSError):
        if stat.S_IFMT((found := os.lstat(path)).st_mode) in (stat.S_IFREG, stat.S_IFLNK):
            return _Status(found.st_size, found.st_ino, found.st_ctime_ns)
    return None


def _size(path: str) -> int:
    return found.size if (found := _status(path)) else 0


def _head(path: str, size: int) -> bytes | None:
    if os.path.islink(path):
        return os.readlink(os.fsencode(path))
    with suppress(OSError), open(path, "rb") as file:
        return hashlib.sha256(file.read(size)).digest() if size <= _HEAD_BYTES_MAX else None
    return None


def _contents(path: str) -> Contents:
    if os.path.islink(path):
        return os.readlink(path)
    return os.path.isfile(path) and Path(path).read_bytes()


def _open_files() -> set[str]:
    return {os.path.realpath(it) for it in Path("/proc/self/fd").iterdir()}


def _put(path: Path, contents: Contents) -> None:
    """Replaces the name in one step, and never writes through a link to another file."""
    if contents is False:
        return path.unlink(missing_ok=True)
    draft = path.with_name(f".stencil-draft-{token_hex(4)}")
    if isinstance(contents, str):
        draft.symlink_to(contents)
    else:
        mode = stat.S_IMODE(path.stat().st_mode) if path.exists() else 0o666
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(contents)
    draft.replace(path)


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
                if path in self._made or self._changes[path]:
                    self._replaced.add(path)
            elif now.size > first.size and path not in self._logs:
                # The script may keep it open, so that nothing else tells the job of it.
                files.note_change(path, "add")
                self._logs.add(path)
        if sum(map(_size, self._replaced)) > _SAVED_BYTES_MAX:
            path, why = max(self._replaced, key=_size), "is too large for a restart point"
        elif self._replaced and (kept_open := self._replaced & _open_files()):
            path, why = min(kept_open), "no restart point can hold while it is open"
        else:
            return None
        return (
            f"the loop changes `{path}`, which the script also writes before the loop, and which "
            f"{why}; give each version of it a name of its own"
        )

    def _is_replaced(self, path: str, now: _Status) -> bool:
        first, (_, head) = self._first[path], self._marks[path]
        if now == first and first.size > _SAVED_BYTES_MAX:
            return False
        if head is None:
            return self._changes[path] or now.size <= first.size
        return _head(path, first.size) != head

    @files.unobserved()
    def save(self) -> Saved:
        """What a restart point must hold. Call it when there is no `obstacle`."""
        saved: Saved = {path: _size(path) for path in self._logs}
        for path in self._replaced:
            saved[path] = self._marks[path], _contents(path)
            self._job.note_restorable(path)
        return {path.removeprefix(self._folder): saved[path] for path in sorted(saved)}

    @files.unobserved()
    def restore(self, saved: Saved) -> None:
        """Puts back what the skipped steps wrote, or refuses a driver that has destroyed it."""
        for name, held in saved.items():
            path = os.path.join(self._folder, name)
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

    def _put_back(self, path: str, first: Mark, contents: Contents) -> None:
        """Leaves alone any file that this driver's set-up has not reset."""
        if path not in self._first or not (path in self._made or self._changes[path]):
            return
        self._replaced.add(path)
        is_as_first = self._marks[path] == first
        if _contents(path) != contents:
            if not (is_as_first or path in self._made):
                self._job.refuse(
                    f"`{path}` changed in the steps that this driver skips, and again since it "
                    "began. Under plain `python`, Stencil cannot see whether the script did that. "
                    "Continue the job with `stencil run`"
                )
            if not (is_as_first and path in self._made):
                kept = Path(path).with_name(f".stencil-replaced-{token_hex(4)}")
                shutil.copy2(path, kept, follow_symlinks=False)
                print(f"`{path}` is put back as it was saved; `{kept}` is a copy", file=sys.stderr)
            _put(Path(path), contents)
        files.note_change(path, "replace")
