"""Loads a restart point before it is saved, so that no job relies on one that cannot be loaded.

Loading runs the user's own code, such as `__hash__` and `__setstate__`. So it happens in a forked
process, which ends as soon as that code would change anything outside it.
"""

import os
import signal
import sys
import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NoReturn

from stencil._capture.descriptions import is_listed_class

_CALLED_BY_LOADING = {
    *("__new__", "__hash__", "__setstate__", "__getstate__", "__reduce__", "__reduce_ex__"),
    *("__getattr__", "__getattribute__", "__setattr__"),
}
_EFFECTS = ("os.", "shutil.", "socket.", "subprocess.", "sqlite3.", "tempfile.", "stencil.open")
_READS = ("os.listdir", "os.scandir")
_TIME_MAX_S = 60
_MESSAGE_BYTES_MAX = 1000


def runs_own_code(kind: type) -> bool:
    """Whether loading an instance calls code that is not Python's or a listed library's."""
    own = [it for it in kind.__mro__ if not is_listed_class(it)]
    is_derived = bool(own) and len(own) + 1 < len(kind.__mro__)
    return is_derived or any(_CALLED_BY_LOADING & vars(it).keys() for it in own)


def failure_of(load: Callable[[], object]) -> str:
    """The error that `load` raises, or an empty string."""
    reading, writing = os.pipe()
    with open(reading, "rb", buffering=0) as pipe:
        try:
            # Python and JAX warn that the child lacks their threads.
            with warnings.catch_warnings(action="ignore"):
                child = os.fork()
            if not child:
                _run(load, writing)
        finally:
            os.close(writing)
        message = pipe.read(_MESSAGE_BYTES_MAX)
    with suppress(ChildProcessError):
        os.waitpid(child, 0)
    return message.decode(errors="replace")


def _run(load: Callable[[], object], pipe: int) -> NoReturn:
    try:
        # A lock that another thread held at the fork is never released.
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(_TIME_MAX_S)
        # Files that the driver has open must keep their contents and their positions.
        nowhere = os.open(os.devnull, os.O_RDWR)
        for file in {*map(int, os.listdir("/proc/self/fd"))} - {pipe}:
            os.dup2(nowhere, file)
        sys.addaudithook(_end_at_an_effect)
        try:
            load()
        except Exception as error:
            os.write(pipe, f"{type(error).__name__}: {error}".encode()[:_MESSAGE_BYTES_MAX])
    finally:
        os._exit(0)


def _end_at_an_effect(event: str, details: tuple[Any, ...]) -> None:
    is_write = event == "open" and details[2] & (os.O_ACCMODE | os.O_CREAT)
    if is_write or (event.startswith(_EFFECTS) and event not in _READS):
        os._exit(0)
