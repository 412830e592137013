"""Compiles the signatures of Numba's functions in a host, as soon as those are wholly loaded.

One that calls itself is among its own variables, so its dispatcher is made before those are set.
It cannot wait for the end of the snapshot, since a ufunc that is loaded next may compile a call.
"""

import importlib
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FunctionType
from typing import Any

from stencil._capture import code_names, introspect

unfilled = weakref.WeakSet[FunctionType]()
"""The functions that have been made, and lack their variables."""
_waiting: list[tuple[Any, list[Any]]] = []


def add(dispatcher: Any, signatures: list[Any]) -> None:
    """Gives a new dispatcher these signatures, and no others."""
    dispatcher._can_compile = False
    _waiting.append((dispatcher, signatures))
    compile_those_ready()


def compile_those_ready() -> None:
    """Call it when a function or a cell has been filled."""
    for each in [it for it in _waiting if _is_whole(it[0].py_func)]:
        _waiting.remove(each)
        _compile(*each)


@contextmanager
def loading(on_failure: Callable[[], object]) -> Iterator[None]:
    """Surrounds a load. A cell that is still empty at its end was empty in the driver.

    `on_failure` is to forget the dispatchers, since some may now never be compiled.
    """
    try:
        yield
        for each in _waiting:
            _compile(*each)
    except BaseException:
        on_failure()
        raise
    finally:
        _waiting.clear()


def _is_whole(body: FunctionType) -> bool:
    """Whether it has its variables, as have the functions among those."""
    pending, seen = [body], {body}
    while pending:
        function = pending.pop()
        outer = [*map(introspect.read, function.__closure__ or ())]
        if function in unfilled or any(it is introspect.ABSENT for it in outer):
            return False
        outer += map(function.__globals__.get, code_names.names(function.__code__).globals)
        called = {it.py_func for it in outer if introspect.is_numba(it)} - seen
        pending += called
        seen |= called
    return True


def _compile(dispatcher: Any, signatures: list[Any]) -> None:
    dispatcher._can_compile = True
    try:
        with importlib.import_module("numba.core.typeinfer").register_dispatcher(dispatcher):
            for signature in signatures:
                dispatcher.compile(signature)
    finally:
        dispatcher._can_compile = False
