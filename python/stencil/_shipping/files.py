"""Keeps the driver's use of a file in order with the launches of kernels that use it.

A launch returns before its tasks run. Without this, a driver that rewrites an input file for the
next step would change what the last step reads, and one that reads a kernel's output would find it
unfinished. A driver that is run again must wait at the same places, so only names decide.

A launch may also run again, until a checkpoint holds it. So before an input file can change, the
driver waits for one. That adds nothing to the job's record, and need not recur in a rerun.
"""

import itertools
import os
import re
import sys
import threading
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from typing import Any

from stencil import _native
from stencil._driver import venue

_EVENTS = {"open": 1, "os.remove": 1, "os.truncate": 1, "os.rename": 2}
"""Audit events, and how many of their details are paths."""
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0}
"""The audit events that start a program, and which of their details is its command."""
_LISTED_MAX = 1000
"""How many of a folder's files are compared with the strings in a library."""
_FOLDER_IN_LIBRARY = re.compile(rb"(?<![\w.+/-])[\w.+/-]{2,200}/")

_Stamp = tuple[int, int, int, int]


def _here() -> tuple[int, int]:
    return os.getpid(), threading.get_ident()


@dataclass
class _Uses:
    """What one job's launches do with files. Names have no folders, or are only extensions."""

    driver: tuple[int, int] = field(default_factory=_here)
    """The process and the thread that drive the job."""
    running: set[str] = field(default_factory=set)
    """The files that tasks may still be using."""
    is_unsaved: bool = False
    """Whether a launch that can read files may run again."""
    inputs: set[str] = field(default_factory=set)
    libraries: set[bytes] = field(default_factory=set)
    """These two name what such launches may have read, whether or not they are saved."""
    folders: set[str] = field(default_factory=lambda: {""})
    """Where those files may be. Most of these strings name no folder."""
    stamps: dict[str, _Stamp] = field(default_factory=dict)
    """How the inputs looked when the driver was last free to change them, if it still is."""
    changed: str | None = None
    """An input that the driver has changed since its resumable loop began."""

    def is_input(self, path: str) -> bool:
        name = os.path.basename(path)
        is_named = not self.inputs.isdisjoint(_names([path]) - {""}) or (
            "." in name[1:] and any(os.fsencode(name) in code for code in self.libraries)
        )
        return is_named and os.path.lexists(path)

    def watch(self) -> None:
        """Looks at the inputs that can be found, since not every writer can be heard."""
        here = venue.working_directory()
        for folder in filter(os.path.isdir, {os.path.join(here, it) for it in self.folders}):
            for name in self.inputs.union(self._named_by_libraries(folder)) - {"", ".", ".."}:
                if stamp := _stamp(path := os.path.normpath(os.path.join(folder, name))):
                    self.stamps[path] = stamp

    def compare(self) -> None:
        """Notes an input that has changed since `watch`."""
        others = (path for path, stamp in self.stamps.items() if _stamp(path) != stamp)
        self.changed = self.changed or next(others, None)

    def _named_by_libraries(self, folder: str) -> list[str]:
        with suppress(OSError), os.scandir(folder) as entries:
            listed = itertools.islice(entries, _LISTED_MAX if self.libraries else 0)
            return [it.name for it in listed if it.is_file() and self.is_input(it.path)]
        return []


def _stamp(path: str) -> _Stamp | None:
    with suppress(OSError, ValueError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return None


_jobs: dict[_native.Job, _Uses] = {}
_resumable: set[_native.Job] = set()
"""The jobs whose resumable loops have begun."""


def note(job: _native.Job, names: frozenset[str]) -> None:
    """Notes that a kernel which may open files of these names has been launched."""
    _uses(job).running.update(names)


def note_reader(
    job: _native.Job, names: Iterable[str] = (), folders: Iterable[str] = (), library: bytes = b""
) -> None:
    """Notes the launch of a kernel that can read files: those that it or its `library` names, and
    any others."""
    job.note_reader()
    uses = _uses(job)
    uses.is_unsaved = True
    uses.inputs.update(names)
    uses.folders.update(folders)
    if library and library not in uses.libraries:
        uses.libraries.add(library)
        uses.folders.update(map(os.fsdecode, _FOLDER_IN_LIBRARY.findall(library)))
    if uses.stamps:
        # From here on, a change may be the kernel's own, as to its log.
        uses.compare()
        uses.stamps.clear()


def release(job: _native.Job) -> None:
    """Waits until no launch that has been issued can read a file again."""
    if job in _jobs and _jobs[job].is_unsaved:
        _jobs[job].is_unsaved = not job.wait_until_saved()
        if job in _resumable and not _jobs[job].changed:
            _jobs[job].watch()


def in_use(job: _native.Job) -> frozenset[str]:
    """The names that have been noted, and not forgotten since."""
    return frozenset(_jobs[job].running if job in _jobs else ())


def readers(job: _native.Job) -> list[str] | None:
    """What to give `note_reader` in a driver that skips the launches so far, if anything."""
    uses = _jobs.get(job)
    return sorted(uses.inputs) if uses and (uses.is_unsaved or uses.inputs) else None


def forget(job: _native.Job) -> None:
    """Notes that `job` has no tasks left."""
    if job in _jobs:
        _jobs[job].running.clear()


def close(job: _native.Job) -> None:
    """Notes that `job` has ended."""
    _jobs.pop(job, None)
    _resumable.discard(job)


def begin_loop(job: _native.Job) -> None:
    """Notes that the resumable loop begins. What came before it is never skipped."""
    _resumable.add(job)
    if uses := _jobs.get(job):
        uses.changed = None
        if not uses.is_unsaved:
            uses.watch()


def obstacle(job: _native.Job) -> str | None:
    """Why a driver that skipped the steps so far might find other input files than this one."""
    if job in _jobs:
        _jobs[job].compare()
    if not (job in _jobs and (path := _jobs[job].changed)):
        return None
    return (
        f"the loop changes the input file `{path}`, which a stencil.State cannot restore; give "
        "each version of that file a name of its own"
    )


def _uses(job: _native.Job) -> _Uses:
    if job not in _jobs:
        _listen()
        _jobs[job] = _Uses()
    return _jobs[job]


@cache
def _listen() -> None:
    sys.addaudithook(_wait_for_users)


def _names(paths: Iterable[str]) -> set[str]:
    names = set(map(os.path.basename, paths))
    return names | {os.path.splitext(name)[1] for name in names}


def _paths(details: Iterable[Any]) -> list[str]:
    return [os.fsdecode(each) for each in details if not isinstance(each, int)]


def _wait_for_users(event: str, details: tuple[Any, ...]) -> None:
    if not _jobs:
        return
    if event in _EVENTS:
        opened = _paths(details[: _EVENTS[event]])
        is_read = event == "open" and not details[2] & (os.O_WRONLY | os.O_RDWR)
        changed = [] if is_read else opened
    elif event in _COMMANDS:
        command = details[_COMMANDS[event]]
        words = _paths(command if isinstance(command, list | tuple) else [command])
        opened, changed = [], re.findall(r"""[^\s'"<>=;|&]+""", " ".join(words))
    else:
        return
    for job, uses in [*_jobs.items()]:
        if uses.driver != _here():
            continue
        if _names(opened) & uses.running and not job.is_in_loop():
            forget(job)
            job.wait()
        if path := next(filter(uses.is_input, changed), None):
            uses.changed = uses.changed or path
            release(job)
