"""Refuses a change to something that Numba or JAX has compiled into a function.

Plain Python goes on with the old value until the function happens to be compiled for other types
or shapes. The script's author nearly always expects the new one, so neither answer is safe to give.
"""

import enum
import hashlib
import itertools
import sys
import weakref
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from numbers import Number
from types import CodeType, FunctionType, MethodType
from typing import Any

import numpy as np

from stencil._capture import code_names, introspect
from stencil._capture.origin import is_importable, is_users, is_users_class
from stencil._capture.settings import SIMPLE, is_record
from stencil._driver import compilers
from stencil._shipping import contents
from stencil._shipping.assignments import Assignments
from stencil._shipping.calls import Calls
from stencil._shipping.pickler import Pickler, Reach
from stencil.errors import BadInput

_LIBRARIES = ("numba", "jax", "numpy")
_OWN = ""
"""Stands for all that a function reaches of the user's, among the names of packages' variables."""
_DEPTH_MAX = 3
_digests: weakref.WeakKeyDictionary[Any, dict[str, bytes]] = weakref.WeakKeyDictionary()
"""What each function has frozen, by its dispatcher. JAX goes by the Python function instead."""
_statics: weakref.WeakKeyDictionary[Any, dict[Any, bytes]] = weakref.WeakKeyDictionary()
"""What JAX has frozen of each object that it takes as a static argument, by the Python function."""
_checked: weakref.WeakKeyDictionary[Any, tuple[bytes, bytes]] = weakref.WeakKeyDictionary()
"""The pickler's last digest of each function, and the one for `_OWN` that goes with that."""


def note_compiled(key: Any, body: Any) -> None:
    """Notes what a function reads, as the driver compiles it."""
    home = sys.modules.get(getattr(body, "__module__", None) or "")
    if key in _digests or getattr(home, "__name__", "").partition(".")[0] in _LIBRARIES:
        return
    # Each host imports an installed module too, and so freezes the same.
    if not is_users(home) and getattr(getattr(home, "__spec__", None), "_initializing", False):
        return
    # One that has a signature, and calls itself, is compiled before it has its name.
    if type(body) is FunctionType and key is not body:
        name, owner = body.__name__, introspect.cells(body).get(body.__name__, body.__globals__)
        is_named = name in (*code_names.names(body.__code__).globals, *body.__code__.co_freevars)
        if is_named and introspect.read(owner, name) is not key:
            return
    _digests[key] = _read_by(body)


def note_traced(body: Any, arguments: Sequence[Any]) -> None:
    """The same for JAX, which also traces the functions that `body` calls."""
    for thing in filter(_is_known_by_identity, arguments):
        _statics.setdefault(thing, {}).setdefault(body, _digest(MethodType(body, thing)))
    if body not in _digests:
        note_compiled(body, body)
        for callee in Calls([body], ()).compiled if body in _digests else ():
            if _is_jax(callee):
                note_compiled(_key(callee), _key(callee))


def note_recompiled(function: Any) -> None:
    """It now has the present values, but its callees are as they were."""
    if _digests.pop(function, None) is not None:
        now = _read_by(function.py_func)
        for callee in Calls([function.py_func], ()).compiled:
            before, body = _digests.get(_key(callee)), introspect.body_of_compiled(callee)
            if before and _changed(before, _read_by(body)):
                now |= dict.fromkeys(now, b"out of date")
        _digests[function] = now


def note_those_compiled() -> None:
    """Notes the user's functions that were compiled before Stencil was imported."""
    for module in filter(is_users, [*sys.modules.values()]):
        for it in filter(introspect.is_compiled, [*vars(module).values()]):
            if it._cache_size() if _is_jax(it) else _key(it).overloads:
                note_compiled(_key(it), introspect.body_of_compiled(it))


def check(pickler: Pickler, sent: Assignments, driver: Iterable[CodeType]) -> dict[str, bytes]:
    """Checks the compiled functions in the kernel that `pickler` has pickled.

    Returns a digest of each variable of an installed package that the kernel freezes.
    """
    frozen: dict[str, bytes] = {}
    own = pickler.compiled
    digests = {id(function): {_OWN: _own(function, digest)} for function, digest in own}
    variables = {(module, path[0]) for module, path, _ in (*sent.meant, *sent.spare)}
    functions = {id(it): it for it in (*(function for function, _ in own), *sent.compiled)}
    for key, function in functions.items():
        read = dict(_package_variables(function, variables)) if variables else {}
        frozen |= read
        now, before = digests.get(key, {}) | read, _digests.setdefault(_key(function), {})
        stale, changed = [*_stale_numbers(function)], _changed(before, now)
        body, statics = _key(function), _static_arguments(function, pickler.trace)
        changed += [_OWN for it, digest in statics if it.get(body, digest) != digest]
        if changed and not stale:
            words = set().union(*(code_names.names(code).words for code in driver))
            words |= set() if _OWN in changed else sent.words
            is_unseen = "recompile" in words and not compilers.watches_recompile
            is_excused = (
                _may_clear(function, words, pickler, driver) if _is_jax(function) else is_unseen
            )
            stale = [] if is_excused else changed
        if stale:
            name = getattr(function, "__name__", "")
            what = "something" if stale[0] == _OWN else f"`{stale[0]}`"
            raise BadInput(
                f"{what} that the compiled function `{name}` reads from outside has "
                "changed since it was compiled, and plain Python would go on with the old value; "
                "pass it as an argument, or call Numba's recompile() or JAX's clear_cache() on the "
                "function, and then on those that call it, after each change"
            )
        before |= now
        for known, digest in statics:
            known[body] = digest
    return frozen


def to_recompile(sent: Assignments) -> tuple[Any, ...]:
    """The installed Numba functions that the driver may have compiled again, callees first.

    One that has a signature is compiled as it is imported, before any variable is set.
    """
    functions = reversed(sent.compiled) if "recompile" in sent.words else ()
    return tuple(it for it in functions if introspect.is_numba(it) and is_importable(it))


def _is_jax(function: Any) -> bool:
    return type(function).__name__ == "PjitFunction"


def _may_clear(
    function: Any, words: set[str], pickler: Pickler, driver: Iterable[CodeType]
) -> bool:
    """Whether the script may clear a JAX function's cache, which cannot be watched."""
    parts = (part for code in driver for part in code_names.nested(code))
    pairs = (pair for part in parts for pair in itertools.pairwise(code_names.instructions(part)))
    cleared = {owner.argval for owner, step in pairs if step.argval == "clear_cache"}
    named = [(name, it) for name, it in pickler.variables if _is_jax(it)]
    others = {name for name, _ in named} - {name for name, it in named if it is function}
    return "clear_caches" in words or (
        "clear_cache" in words and not (cleared and cleared <= others)
    )


def _is_known_by_identity(thing: Any) -> bool:
    kind: Any = type(thing)
    return kind.__hash__ is object.__hash__ and is_users_class(kind) and kind.__weakrefoffset__


def _static_arguments(function: Any, things: list[Any]) -> list[tuple[dict[Any, bytes], bytes]]:
    """For those of `things` that JAX may take as static: their `_statics`, and the present digest.

    Those have all the attributes that the function reads of a static parameter.
    """
    body = introspect.body_of_compiled(function)
    if not _is_jax(function) or type(body) is not FunctionType:
        return []
    options, code = function.__getstate__(), body.__code__
    numbered = enumerate(code.co_varnames[: code.co_argcount])
    names = {name for at, name in numbered if at in options.get("static_argnums", ())}
    names.update(options.get("static_argnames", ()))
    parts = map(code_names.instructions, code_names.nested(code))
    read: dict[str, set[str]] = {}
    for owner, step in itertools.pairwise(itertools.chain(*parts)):
        name = owner.argval[-1] if owner.opname.count("FAST") > 1 else owner.argval
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD") and type(name) is str and name in names:
            read.setdefault(name, set()).add(step.argval)
    found = {id(it): it for it in things if _is_known_by_identity(it)} if read else {}
    held = ((it, {*dir(type(it)), *introspect.attributes(it)}) for it in found.values())
    chosen = (it for it, has in held if any(wanted <= has for wanted in read.values()))
    return [(_statics.setdefault(it, {}), _digest(MethodType(body, it))) for it in chosen]


def _key(function: Any) -> Any:
    if _is_jax(function):
        with suppress(TypeError):
            hash(weakref.ref(body := introspect.body_of_compiled(function)))
            return body
    return getattr(function, "_dispatcher", function)


def _changed(before: dict[str, bytes], now: dict[str, bytes]) -> list[str]:
    return [name for name in now if before.get(name, now[name]) != now[name]]


def _read_by(body: Any) -> dict[str, bytes]:
    return {_OWN: _digest(body), **dict(_package_variables(body, None))}


def _own(function: Any, pickled: bytes) -> bytes:
    if _checked.get(function, (b"",))[0] != pickled:
        _checked[function] = pickled, _digest(introspect.body_of_compiled(function))
    return _checked[function][1]


def _digest(body: Any) -> bytes:
    words = (code_names.names(it.__code__).words for it in Calls([body], ()).functions)
    reach = Reach(set().union(*words), sends_caches=False, is_for_frozen=True)
    return Pickler(reach, contents.of_memory).digest(body, reach)[0]


def _package_variables(function: Any, sent: set[Any] | None) -> Iterator[tuple[str, bytes]]:
    """Those of the `sent` variables of installed packages that `function` reads, with digests."""
    calls = Calls([function], ())
    # What its own calls assign is filled in on first use.
    lazy = set().union(*(code_names.names(it.__code__).rebound for it in calls.functions))
    for (module, name), keys in calls.variables.items():
        value = vars(sys.modules[module]).get(name)
        is_cache = name.startswith("_") and isinstance(value, dict) and keys is None
        is_sent = sent is None or (module, name) in sent
        if (is_sent or callable(value)) and not (is_cache or name in lazy):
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
