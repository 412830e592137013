"""Refuses a change to something that Numba or JAX has compiled into a function.

Plain Python goes on with the old value until the function happens to be compiled for other types
or shapes. The script's author nearly always expects the new one, so neither answer is safe to give.
"""

import weakref
from collections.abc import Iterable, Iterator
from numbers import Number
from types import CodeType
from typing import Any

from stencil._capture import code_names
from stencil.errors import BadInput

_COMPILE_AGAIN = {"recompile", "clear_cache", "clear_caches"}
_digests: weakref.WeakKeyDictionary[Any, bytes] = weakref.WeakKeyDictionary()


def check(compiled: list[tuple[Any, bytes]], driver: Iterable[CodeType]) -> None:
    """Takes each compiled function of a kernel, with a digest of all that it reaches."""
    for function, digest in compiled:
        stale = [*_stale_numbers(function)]
        if _digests.setdefault(function, digest) == digest and not stale:
            continue
        if stale or all(_COMPILE_AGAIN.isdisjoint(code_names.names(code).words) for code in driver):
            what = f"`{stale[0]}`" if stale else "something"
            raise BadInput(
                f"{what} that the compiled function `{function.__name__}` reads from outside has "
                "changed since it was compiled, and plain Python would go on with the old value; "
                "pass it as an argument, or call Numba's recompile() or JAX's clear_cache() on the "
                "function after each change"
            )
        _digests[function] = digest


def _stale_numbers(function: Any) -> Iterator[str]:
    """The global numbers that have changed since the driver itself called a Numba function."""
    for overload in getattr(function, "overloads", {}).values():
        for block in getattr(overload.type_annotation, "blocks", {}).values():
            for read in (getattr(statement, "value", statement) for statement in block.body):
                if type(read).__name__ == "Global" and isinstance(read.value, Number):
                    now = function.py_func.__globals__.get(read.name, read.value)
                    is_own = read.name in function.py_func.__code__.co_names
                    if is_own and repr(now) != repr(read.value):
                        yield read.name
