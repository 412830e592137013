"""Tells which openings of a file, in several processes, would be one and the same in plain Python.

Those are the ones that a cached function makes when it is called with the same arguments.
"""

import gc
import hashlib
import inspect
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from types import CodeType, FrameType
from typing import Any

import numpy as np

from stencil._capture.introspect import CACHED_FUNCTION
from stencil._capture.origin import PACKAGE_FOLDER, is_users_file

_VALUES = (type(None), int, float, str, bytes, PurePath, np.number)
_is_cached: weakref.WeakKeyDictionary[CodeType, bool] = weakref.WeakKeyDictionary()


def cached_call() -> FrameType | None:
    """The innermost call of a cached function that a task is in."""
    frames = []
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_filename.startswith(PACKAGE_FOLDER):
        frame = frame.f_back
    while frame and not frame.f_code.co_filename.startswith(PACKAGE_FOLDER):
        frames.append(frame)
        frame = frame.f_back
    if any(it.f_code not in _is_cached for it in frames):
        caches = [it for it in gc.get_objects() if type(it) is CACHED_FUNCTION]
        codes = {getattr(vars(it).get("__wrapped__"), "__code__", None) for it in caches}
        _is_cached.update({it.f_code: it.f_code in codes for it in frames})
    return next((it for it in frames if _is_cached[it.f_code]), None)


def is_direct(call: FrameType) -> bool:
    """Whether no library opens the file for `call`, since one would track offsets of its own."""
    frame: FrameType | None = sys._getframe()
    while frame:
        path = frame.f_code.co_filename
        if not (is_users_file(path) or path.startswith(PACKAGE_FOLDER) or "/pathlib" in path):
            return False
        frame = None if frame is call else frame.f_back
    return True


def name(call: FrameType) -> bytes:
    """Calls with unlike names are unlike. The converse holds only for a name that `is_exact`."""
    code, variables = call.f_code, call.f_locals
    arguments = inspect.getargs(code)
    names = (*arguments.args, arguments.varargs, arguments.varkw, *code.co_freevars)
    values = [*_values([variables.get(it, ...) for it in names if it])]
    whole = ascii((code.co_filename, code.co_qualname, *code.co_positions(), values))
    mark = b"?" if any(it is ... for it in values) else b"="
    return mark + hashlib.sha256(whole.encode()).hexdigest()[:16].encode()


def name_by_holder(file: Any) -> bytes:
    """For a file that no cached function opened: the number under which a dict or list has it."""
    numbers = set()
    for holder in gc.get_referrers(file):
        if isinstance(holder, dict | list):
            items = holder.items() if isinstance(holder, dict) else enumerate(holder)
            numbers |= {at for at, it in items if it is file and isinstance(at, int | np.integer)}
    return b"?%d" % min(numbers) if len(numbers) == 1 else b"?"


def are_unlike(one: bytes, other: bytes) -> bool:
    return one != other and min(len(one), len(other)) > 1


def is_exact(name: bytes) -> bool:
    return name.startswith(b"=")


def _values(things: Iterable[Any]) -> Iterator[Any]:
    """Plain values, with an ellipsis for whatever else there is."""
    for thing in things:
        if type(thing) is tuple:
            yield from ("(", *_values(thing), ")")
        else:
            yield thing if isinstance(thing, _VALUES) else ...


def on_return(call: FrameType, action: Callable[[], None]) -> None:
    """Arranges that `action` is called as `call` ends."""
    earlier = sys.getprofile()

    def hear(frame: FrameType, event: Any, value: Any) -> None:
        if frame is call and event == "return":
            sys.setprofile(earlier)
            action()
        if earlier:
            earlier(frame, event, value)

    # A compiled profiler could not be put back.
    if earlier is None or inspect.isfunction(earlier):
        sys.setprofile(hear)
