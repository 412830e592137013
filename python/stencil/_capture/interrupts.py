"""Keeps Stencil from losing what a handler of signals raises, as it may in any Python code.

Python ignores an exception in the callback of a weak reference. The dictionaries of `weakref` have
callbacks that are written in Python. Those of the dictionaries here are not, so run no handlers.
"""

import inspect
import signal
import traceback
import weakref
from collections.abc import Iterator, MutableMapping
from contextlib import AbstractContextManager
from functools import partial
from types import FrameType, TracebackType
from typing import Any, Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


def has_a_handler(frames: TracebackType | None) -> bool:
    """Whether a traceback has a call of a handler of signals."""
    return any(_is_handling(frame) for frame, _ in traceback.walk_tb(frames))


def _is_handling(frame: FrameType) -> bool:
    """A handler is given the frame of its caller. That tells even if it has removed itself."""
    names, rest, _, values = inspect.getargvalues(frame)
    given = [values.get(name) for name in names]
    given += more if rest and type(more := values.get(rest)) is tuple else ()
    if frame.f_back and any(it is frame.f_back for it in given):
        return True
    has_deleted_some = any(name not in values for name in (*names, rest) if name)
    return has_deleted_some and any(
        getattr(signal.getsignal(it), "__code__", None) is frame.f_code
        for it in signal.valid_signals()
    )


def pass_on(error: Exception) -> None:
    """Raises `error` again if it comes from a handler, and so is no failure of what was tried."""
    # Reading the variables of the frame that caught it would keep them all alive, in a cycle.
    if error.__traceback__ and has_a_handler(error.__traceback__.tb_next):
        raise error


class IgnoringFailure(AbstractContextManager[None]):
    """Suppresses any `Exception` but a handler's."""

    def __exit__(self, kind: object, error: object, frames: TracebackType | None) -> bool:
        return isinstance(error, Exception) and not has_a_handler(frames and frames.tb_next)


def weak_entry(entries: dict[Any, Any], key: Any, thing: Value) -> weakref.ref[Value]:
    """A weak reference to keep under `key`, which removes that entry when `thing` is gone."""
    return weakref.ref(thing, partial(entries.pop, key))


class WeakValues(Generic[Key, Value]):
    """A table that does not keep its values alive."""

    def __init__(self) -> None:
        self._entries: dict[Key, weakref.ref[Value]] = {}

    def get(self, key: Key) -> Value | None:
        reference = self._entries.get(key)
        return reference() if reference else None

    def __setitem__(self, key: Key, value: Value) -> None:
        self._entries[key] = weak_entry(self._entries, key, value)


class WeakKeys(MutableMapping[Key, Value]):
    """A dictionary that does not keep its keys alive."""

    def __init__(self) -> None:
        self._entries: dict[weakref.ref[Key], Value] = {}

    def __contains__(self, key: object) -> bool:
        try:
            reference = weakref.ref(key)
        except TypeError:
            return False
        return reference in self._entries

    def __getitem__(self, key: Key) -> Value:
        return self._entries[weakref.ref(key)]

    def __setitem__(self, key: Key, value: Value) -> None:
        self._entries[weakref.ref(key, self._entries.pop)] = value

    def __delitem__(self, key: Key) -> None:
        del self._entries[weakref.ref(key)]

    def __iter__(self) -> Iterator[Key]:
        return iter([key for it in [*self._entries] if (key := it()) is not None])

    def __len__(self) -> int:
        return len(self._entries)
