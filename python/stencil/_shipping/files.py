"""Keeps the driver's use of a file in order with the launches of kernels that use it.

A launch returns before its tasks run. Without this, a driver that rewrites an input file for the
next step would change what the last step reads, and one that reads a kernel's output would find it
unfinished. A driver that is run again must wait at the same places, so only names decide.

A launch may also run again, until a checkpoint holds it. So before an input file can change, the
driver waits for one. That adds nothing to the job's record, and need not recur in a rerun.
"""

import os
import re
import sys
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from typing import Any

from stencil import _native

_EVENTS = {"open": 1, "os.remove": 1, "os.truncate": 1, "os.rename": 2}
"""Audit events, and how many of their details are paths."""
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0}
"""The audit events that start a program, and which of their details is its command."""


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
    changed: str | None = None
    """An input that the driver has changed since its resumable loop began."""

    def is_input(self, path: str) -> bool:
        name = os.path.basename(path)
        is_named = not self.inputs.isdisjoint(_names([path]) - {""}) or (
            "." in name[1:] and any(os.fsencode(name) in code for code in self.libraries)
        )
        return is_named and os.path.lexists(path)


_jobs: dict[_native.Job, _Uses] = {}


def note(job: _native.Job, names: frozenset[str]) -> None:
    """Notes that a kernel which may open files of these names has been launched."""
    _uses(job).running.update(names)


def note_reader(job: _native.Job, names: Iterable[str] = (), library: bytes = b"") -> None:
    """Notes the launch of a kernel that can read files: those that it or its `library` names, and
    any others."""
    uses = _uses(job)
    uses.is_unsaved = True
    uses.inputs.update(names)
    uses.libraries.add(library)


def release(job: _native.Job) -> None:
    """Waits until no launch that has been issued can read a file again."""
    if job in _jobs and _jobs[job].is_unsaved:
        _jobs[job].is_unsaved = not job.wait_until_saved()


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


def begin_loop(job: _native.Job) -> None:
    """Notes that the resumable loop begins. What came before it is never skipped."""
    if job in _jobs:
        _jobs[job].changed = None


def obstacle(job: _native.Job) -> str | None:
    """Why a driver that skipped the steps so far might find other input files than this one."""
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
