"""Calling a kernel again to check it: how often that is affordable, and how it leaves no trace."""

import builtins
import io
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from functools import cache
from typing import Any

_ALWAYS_AFFORDABLE_S = 20e-6
_FIRST_CHECKS_MIN, _FIRST_CHECKS_MAX, _FIRST_CHECKS_S = 2, 8, 1.0
"""The first checks are not paid for: at least so many, and more while they take so long in all."""
_SHARE_OF_TIME = 0.005
"""For each of the four kinds of check that a kernel may need."""
_LASTING = {
    *("os.remove", "os.rename", "os.rmdir", "os.link", "os.symlink", "os.truncate", "os.system"),
    *("os.posix_spawn", "subprocess.Popen", "socket.connect", "sqlite3.connect"),
}
"""The audit events of actions that a rerun must not repeat."""
_is_rerunning = False


class Budget:
    """Allows a costly check on a kernel's first tasks, and then for a small share of its time."""

    def __init__(self, always_affordable_s: float = _ALWAYS_AFFORDABLE_S) -> None:
        self._always_affordable_s = always_affordable_s
        self._checks = 0
        self._spent_s = self._debt_s = 0.0
        self._is_free = False

    def allows(self, task_s: float) -> bool:
        """Whether to check now, after a task that took so long."""
        self._debt_s -= task_s * _SHARE_OF_TIME
        return self._debt_s <= 0

    def spend(self, started: float) -> None:
        """Records a check that began at this monotonic time."""
        cost_s = time.monotonic() - started
        self._checks += 1
        self._spent_s += cost_s
        first = _FIRST_CHECKS_MAX if self._spent_s < _FIRST_CHECKS_S else _FIRST_CHECKS_MIN
        # A check that was quick once is slow only when its process is kept waiting.
        self._is_free |= cost_s < self._always_affordable_s
        self._debt_s = 0.0 if self._checks < first or self._is_free else cost_s


class Stopped(BaseException):
    """Ends a rerun that is about to do something lasting."""


@contextmanager
def without_effects() -> Iterator[None]:
    """Discards what is printed or written through `open`, and raises `Stopped` at other actions."""
    global _is_rerunning
    _listen()
    real_open, streams = builtins.open, {number: os.dup(number) for number in (1, 2)}

    def open_harmlessly(file: Any, mode: str = "r", *rest: Any, **options: Any) -> Any:
        is_write = "+" not in mode and "r" not in mode and not isinstance(file, int)
        return real_open(
            *((os.devnull, mode.replace("x", "w")) if is_write else (file, mode)), *rest, **options
        )

    with real_open(os.devnull, "w") as nowhere:
        for number in streams:
            os.dup2(nowhere.fileno(), number)
    builtins.open = io.open = open_harmlessly
    _is_rerunning = True
    try:
        with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
            yield
    finally:
        _is_rerunning = False
        builtins.open = io.open = real_open
        for number, saved in streams.items():
            os.dup2(saved, number)
            os.close(saved)


@cache
def _listen() -> None:
    sys.addaudithook(_stop_lasting)


def _stop_lasting(event: str, details: tuple[Any, ...]) -> None:
    if not _is_rerunning:
        return
    is_write = event == "open" and details[2] & os.O_ACCMODE and details[0] != os.devnull
    if is_write or event in _LASTING:
        raise Stopped
