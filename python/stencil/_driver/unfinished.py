"""Ends the jobs that a script leaves open, as the end of a `with` block would."""

import atexit
import os
import sys
from contextlib import AbstractContextManager
from typing import Any

from stencil.errors import Error

Job = AbstractContextManager[Any]

_opened_by: dict[Job, int] = {}
"""The id of the process that opened each job, since a forked child must not end it."""


def add(job: Job) -> None:
    """Notes that `job` is open."""
    _opened_by[job] = os.getpid()


def discard(job: Job) -> None:
    """Notes that `job` has ended."""
    _opened_by.pop(job, None)


def end_all(error: BaseException | None) -> None:
    """Ends each open job of a script that ended with `error`. Raises if a job fails."""
    for job in [job for job, pid in _opened_by.items() if pid == os.getpid()]:
        try:
            job.__exit__(None, error, None)
        except BaseException as failure:
            end_all(failure)
            raise


@atexit.register
def _end_at_exit() -> None:
    try:
        end_all(getattr(sys, "last_value", None))
    except (Error, KeyboardInterrupt) as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        sys.stdout.flush()
        # Python ignores what an exit handler raises, so nothing else can set the exit code.
        os._exit(getattr(error, "exit_code", 130))
