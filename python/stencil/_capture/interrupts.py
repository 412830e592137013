"""Keeps Stencil from losing what a handler of signals raises, as it may in any Python code.

Python ignores an exception in the callback of a weak reference. The dictionaries of `weakref` have
callbacks that are written in Python. Those of the dictionaries here are not, so run no handlers.
"""

import inspect
import signal
import sys
import traceback
import weakref
from collections.abc import Iterator, MutableMapping
from contextlib import AbstractContextManager
from functools import cache, partial, wraps
from types import CodeType, FrameType, FunctionType, MethodType, TracebackType
from typing import Any, Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")

_handlers: set[CodeType] = set()


@cache
def watch_handlers() -> None:
    """From now on, remembers each handler that is replaced, as one may be before it raises."""
    # Python has no audit event for that. `signal.signal` looks this up in each call, whatever name
    # it has been imported under.
    inner: Any = sys.modules["_signal"]
    plain = inner.signal

    @wraps(plain)
    def replace(number: int, handler: Any, /) -> Any:
        _note(replaced := plain(number, handler))
        return replaced

    inner.signal = replace


def _note(handler: Any) -> None:
    # `SIG_DFL` is no handler, though its class can be called, as that of every enum can.
    if callable(handler):
        function = handler.func if isinstance(handler, partial) else handler
        if not isinstance(function, FunctionType | MethodType):
            function = type(function).__call__
        if type(code := getattr(function, "__code__", None)) is CodeType:
            _handlers.add(code)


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
    # It may have assigned to that parameter, or deleted it.
    for number in signal.valid_signals():
        _note(signal.getsignal(number))
    return frame.f_code in _handlers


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
