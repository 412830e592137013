"""Ends the jobs that a script leaves open, as the end of a `with` block would."""

import atexit
import os
import sys
import threading
import traceback
from contextlib import AbstractContextManager
from types import FrameType
from typing import Any, NoReturn, cast

from stencil.errors import Error

Job = AbstractContextManager[Any]

_opened_by: dict[Job, int] = {}
"""The id of the process that opened each job, since a forked child must not end it."""
_plain_exit = sys.exit
_last_exit: tuple[Any, list[tuple[FrameType, int]]] | None = None
"""What `sys.exit` was last given, and the frames that led to it, each with its instruction."""


class UnknownExit(BaseException):
    """Stands for the end of a script whose exit code is not known yet. Python does not tell exit
    handlers whether it ran to its last line or raised `SystemExit`."""


def add(job: Job) -> None:
    """Notes that `job` is open."""
    _opened_by[job] = os.getpid()
    if sys.exit is _plain_exit:
        sys.exit = _noted_exit


def jobs() -> list[Any]:
    """Those that this process has open."""
    own: list[Any] = [job for job, pid in [*_opened_by.items()] if pid == os.getpid()]
    return [job for job in own if job._is_open]


def restore_exit() -> None:
    """Stops noting the codes that `sys.exit` is given, which a `with` block sees for itself."""
    global _last_exit
    if sys.exit is _noted_exit:
        sys.exit, _last_exit = _plain_exit, None


def _noted_exit(status: Any = None, /) -> NoReturn:
    global _last_exit
    if threading.current_thread() is threading.main_thread():
        _last_exit = status, [(frame, frame.f_lasti) for frame in _stack(sys._getframe(1))]
    _plain_exit(status)


def _stack(frame: FrameType | None) -> list[FrameType]:
    return [each for each, _ in traceback.walk_stack(frame)] if frame else []


def discard(job: Job) -> None:
    """Notes that `job` has ended."""
    _opened_by.pop(job, None)
    if not _opened_by:
        restore_exit()


def end_all(error: BaseException | None) -> None:
    """Ends each open job of a script that ended with `error`. Raises if a job fails."""
    for job in [job for job, pid in _opened_by.items() if pid == os.getpid()]:
        try:
            job.__exit__(None, error, None)
        except BaseException as failure:
            end_all(failure)
            raise


def _was_typed(error: BaseException) -> bool:
    """Whether it ended only a notebook's cell, or a line at a prompt."""
    if "IPython" in sys.modules and (shell := sys.modules["IPython"].get_ipython()):
        return hasattr(shell, "kernel") or getattr(shell.parent, "interact", False)
    frames = traceback.extract_tb(error.__traceback__, limit=1)
    return hasattr(sys, "ps1") and all(it.filename.startswith("<") for it in frames)


def _what_ended_the_script() -> BaseException:
    if (raised := getattr(sys, "last_value", None)) is not None and not _was_typed(raised):
        return cast(BaseException, raised)
    # If a frame has moved on since, it may have caught that exit and raised another.
    if _last_exit and all(frame.f_lasti == at for frame, at in _last_exit[1]):
        return SystemExit(_last_exit[0])
    return UnknownExit()


@atexit.register
def _end_at_exit() -> None:
    try:
        end_all(_what_ended_the_script())
    except (Error, KeyboardInterrupt) as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        sys.stdout.flush()
        # Python ignores what an exit handler raises, so nothing else can set the exit code.
        os._exit(getattr(error, "exit_code", 130))
