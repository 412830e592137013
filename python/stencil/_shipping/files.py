"""Keeps the driver's use of a file in order with the launches of kernels that name it.

A launch returns before its tasks run. Without this, a driver that rewrites an input file for the
next step would change what the last step reads, and one that reads a kernel's output would find it
unfinished. A driver that is run again must wait at the same places, so only names decide.
"""

import os
import sys
import threading
from functools import cache
from typing import Any

from stencil import _native

_EVENTS = {"open": 1, "os.remove": 1, "os.truncate": 1, "os.rename": 2}
"""Audit events, and how many of their details are paths."""
_in_use: dict[_native.Job, tuple[tuple[int, int], set[str]]] = {}
"""For each job, the process and thread that drive it, and the files that its tasks may use."""


def note(job: _native.Job, names: frozenset[str]) -> None:
    """Notes that a kernel which may open files of these names has been launched."""
    if job not in _in_use:
        _listen()
        _in_use[job] = _here(), set()
    _in_use[job][1].update(names)


def in_use(job: _native.Job) -> frozenset[str]:
    """The names that have been noted, and not forgotten since."""
    return frozenset(_in_use[job][1] if job in _in_use else ())


def forget(job: _native.Job) -> None:
    """Notes that `job` has no tasks left."""
    _in_use.pop(job, None)


def _here() -> tuple[int, int]:
    return os.getpid(), threading.get_ident()


@cache
def _listen() -> None:
    sys.addaudithook(_wait_for_users)


def _wait_for_users(event: str, details: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not _in_use:
        return
    paths = (each for each in details[: _EVENTS[event]] if not isinstance(each, int))
    names = {os.path.basename(os.fsdecode(path)) for path in paths}
    names |= {os.path.splitext(name)[1] for name in names}
    for job, (driver, used) in [*_in_use.items()]:
        if names & used and driver == _here() and not job.is_in_loop():
            forget(job)
            job.wait()
