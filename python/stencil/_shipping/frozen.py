"""Refuses a change to something that Numba or JAX has compiled into a function.

Plain Python goes on with the old value until the function happens to be compiled for other types
or shapes. The script's author nearly always expects the new one, so neither answer is safe to give.
"""

import enum
import hashlib
import sys
import weakref
from collections.abc import Iterable, Iterator
from numbers import Number
from types import CodeType, FunctionType
from typing import Any

import numpy as np

from stencil._capture import code_names, introspect
from stencil._capture.origin import is_importable
from stencil._capture.settings import SIMPLE, is_record
from stencil._shipping import contents
from stencil._shipping.assignments import Assignments
from stencil._shipping.calls import Calls
from stencil.errors import BadInput

_COMPILE_AGAIN = {"recompile", "clear_cache", "clear_caches"}
_OWN = ""
"""Stands for all that a function reaches of the user's, among the names of packages' variables."""
_DEPTH_MAX = 3
_digests: weakref.WeakKeyDictionary[Any, dict[str, bytes]] = weakref.WeakKeyDictionary()


def check(
    own: list[tuple[Any, bytes]], sent: Assignments, driver: Iterable[CodeType]
) -> dict[str, bytes]:
    """Takes the user's compiled functions in a kernel, each with a digest of all that it reaches.

    Returns a digest of each variable of an installed package that the kernel freezes.
    """
    frozen: dict[str, bytes] = {}
    digests = {id(function): {_OWN: digest} for function, digest in own}
    variables = {(module, path[0]) for module, path, _ in (*sent.meant, *sent.spare)}
    functions = {id(it): it for it in (*(function for function, _ in own), *sent.compiled)}
    for key, function in functions.items():
        read = dict(_package_variables(function, variables)) if variables else {}
        frozen |= read
        now, before = digests.get(key, {}) | read, _digests.setdefault(function, {})
        stale = [*_stale_numbers(function)]
        changed = [name for name in now if before.get(name, now[name]) != now[name]]
        if changed and not stale:
            words = set().union(*(code_names.names(code).words for code in driver))
            is_excused = _COMPILE_AGAIN & (words if _OWN in changed else words | sent.words)
            stale = [] if is_excused else changed
        if stale:
            what = "something" if stale[0] == _OWN else f"`{stale[0]}`"
            raise BadInput(
                f"{what} that the compiled function `{function.__name__}` reads from outside has "
                "changed since it was compiled, and plain Python would go on with the old value; "
                "pass it as an argument, or call Numba's recompile() or JAX's clear_cache() on the "
                "function after each change"
            )
        before |= now
    return frozen


def to_recompile(sent: Assignments) -> tuple[Any, ...]:
    """The installed Numba functions that the driver may have compiled again, callees first.

    One that has a signature is compiled as it is imported, before any variable is set.
    """
    functions = reversed(sent.compiled) if "recompile" in sent.words else ()
    return tuple(it for it in functions if introspect.is_numba(it) and is_importable(it))


def _package_variables(function: Any, sent: set[Any]) -> Iterator[tuple[str, bytes]]:
    """Those of the `sent` variables of installed packages that `function` reads, with digests."""
    calls = Calls([function], ())
    # What its own calls assign is filled in on first use.
    lazy = set().union(*(code_names.names(it.__code__).rebound for it in calls.functions))
    for (module, name), keys in calls.variables.items():
        value = vars(sys.modules[module]).get(name)
        is_cache = name.startswith("_") and isinstance(value, dict) and keys is None
        if ((module, name) in sent or callable(value)) and not (is_cache or name in lazy):
            if keys is not None and type(value) is dict:
                value = {key: value.get(key) for key in keys}
            yield from _leaves(f"{module}.{name}", value, calls.words, _DEPTH_MAX)


def _leaves(path: str, value: Any, words: set[str], depth: int) -> Iterator[tuple[str, bytes]]:
    parts: dict[str, Any] = {}
    body = introspect.body_of_compiled(value) or value if callable(value) else None
    if isinstance(body, FunctionType | np.ufunc):
        yield path, getattr(body, "__qualname__", body.__name__).encode()
    elif isinstance(value, np.ndarray):
        yield path, repr(value.shape).encode() + contents.digest(value)
    elif isinstance(value, (*SIMPLE, enum.Enum)):
        yield path, repr(value).encode()
    elif isinstance(value, dict):
        parts = {f"[{key!r}]": it for key, it in value.items() if isinstance(key, SIMPLE)}
    elif isinstance(value, list | tuple):
        items = (_leaves("", it, words, depth - 1) for it in (value if depth else ()))
        yield path, hashlib.sha256(repr([[*it] for it in items]).encode()).digest()
    elif isinstance(value, type) or is_record(value):
        members = vars(value) if isinstance(value, type) else introspect.attributes(value)
        parts = {f".{name}": it for name, it in members.items() if name in words}
    for step, part in parts.items() if depth else ():
        yield from _leaves(path + step, part, words, depth - 1)


def _stale_numbers(function: Any) -> Iterator[str]:
    """The global numbers that have changed since the driver itself called a Numba function."""
    for overload in function.overloads.values() if introspect.is_numba(function) else ():
        for read in _assigned(getattr(overload.type_annotation, "blocks", {})):
            if type(read).__name__ == "Global" and isinstance(read.value, Number):
                now = function.py_func.__globals__.get(read.name, read.value)
                is_own = read.name in function.py_func.__code__.co_names
                if is_own and repr(now) != repr(read.value):
                    yield read.name


def _assigned(blocks: dict[int, Any]) -> Iterator[Any]:
    """The right-hand sides in Numba's form of a function, also within its parallel loops."""
    for statement in (statement for block in blocks.values() for statement in block.body):
        if type(statement).__name__ == "Assign":
            yield statement.value
        elif type(statement).__name__ == "Parfor":
            yield from _assigned(statement.loop_body)
