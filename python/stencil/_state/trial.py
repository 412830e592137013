"""Loads a restart point before it is saved, so that no job relies on one that cannot be loaded.

Loading runs the user's own code, such as `__hash__` and `__setstate__`. So it happens in a forked
process, which ends as soon as that code would change anything outside it.
"""

import ctypes
import io
import mmap
import os
import pickle
import signal
import sys
import warnings
from collections.abc import Callable, Container
from contextlib import suppress
from typing import Any, NoReturn

import numpy as np
from numpy.lib.array_utils import byte_bounds

from stencil._capture import interrupts
from stencil._capture.descriptions import ATOMS, is_listed_class
from stencil._capture.guards import are_equal
from stencil._capture.introspect import CODE, attributes, is_cache
from stencil._capture.origin import is_users_class
from stencil._state.describing import is_ours

_CALLED_BY_LOADING = {
    *("__new__", "__hash__", "__setstate__", "__getstate__", "__reduce__", "__reduce_ex__"),
    *("__getattr__", "__getattribute__", "__setattr__"),
}
_EFFECTS = ("os.", "shutil.", "socket.", "subprocess.", "sqlite3.", "tempfile.", "stencil.open")
_READS = ("os.listdir", "os.scandir")
_TIME_MAX_S = 60
_MESSAGE_BYTES_MAX = 1000
_MAP_FIXED = 0x10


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


class _Saver(pickle.Pickler):
    def __init__(self, file: io.BytesIO, in_place: Container[int]) -> None:
        super().__init__(file)
        self._in_place, self.kept = in_place, list[Any]()

    def persistent_id(self, it: Any) -> int | None:
        if type(it) in ATOMS:
            return None
        if id(it) in self._in_place or isinstance(it, CODE) or is_ours(it):
            self.kept.append(it)
            return len(self.kept) - 1
        return None


class _Loader(pickle.Unpickler):
    def __init__(self, data: bytes, kept: list[Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._kept = kept

    def persistent_load(self, number: int) -> Any:
        return self._kept[number]


def later(use: Callable[[Any], None], value: Any, in_place: Container[int]) -> Callable[[], None]:
    """Will `use` a copy of `value` as it is now, in which objects with these ids are themselves.

    The copy is kept as a pickle, so that the loop still releases what it replaces.
    """
    saver = _Saver(file := io.BytesIO(), in_place)
    with interrupts.IgnoringFailure():
        saver.dump(value)
        data, kept = file.getvalue(), saver.kept
        return lambda: use(_Loader(data, kept).load())
    return lambda: use(value)


class Changed(Exception):
    """Names an attribute that its object's own pickling changes."""


def check_exact(things: list[Any], in_place: set[int]) -> None:
    """Raises `Changed` if one of `things` would get other numbers. Only a trial may call it.

    An attribute that comes back unset or None is a cache, or else fails at its first use.
    """
    for key, thing in {id(it): it for it in things}.items():
        if key not in in_place and is_users_class(type(thing)) and runs_own_code(type(thing)):
            copies: list[Any] = []
            with interrupts.IgnoringFailure():
                later(copies.append, thing, in_place)()
            for name, value in attributes(thing).items() if copies else ():
                rebuilt = attributes(copies[0]).get(name)
                is_compared = _is_numeric(value) and rebuilt is not None and not is_cache(name)
                if is_compared and not are_equal(rebuilt, value):
                    raise Changed(f"`{name}` of the state's `{type(thing).__name__}`")


def _is_numeric(value: Any) -> bool:
    items = value if type(value) in (list, tuple) else [value]
    return all(isinstance(it, int | float | complex | np.number | np.ndarray) for it in items)


def unshare(arrays: list[Any]) -> None:
    """Gives a trial its own copy of any memory of theirs that lies in a file or another process."""
    with open("/proc/self/maps") as lines:
        shared = [it.split()[0].split("-") for it in lines if it.split()[1] == "rw-s"]
    remap, size = ctypes.CDLL(None).mmap, ctypes.c_size_t
    remap.argtypes, remap.restype = (size, size, *[ctypes.c_int] * 3, size), size
    access, kind = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANON | _MAP_FIXED
    for low, high in map(byte_bounds, arrays):
        for first, last in shared:
            start = max(low - low % mmap.PAGESIZE, int(first, 16))
            if (length := min(high + -high % mmap.PAGESIZE, int(last, 16)) - start) > 0:
                contents = bytes((ctypes.c_char * length).from_address(start))
                if remap(start, length, access, kind, -1, 0) != start:
                    os._exit(0)
                ctypes.memmove(start, contents, length)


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
