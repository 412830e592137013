"""The table of installed packages: which objects it shows, and how they are guarded."""

import array
import collections
import contextlib
import contextvars
import ctypes
import hashlib
import io
import os
import random
import sys
import warnings
import weakref
import zlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from stencil._capture import caches, descriptions, introspect
from stencil._capture.descriptions import (
    ATOMS,
    ATTRIBUTE,
    CALL,
    CELL,
    KEY,
    PART,
    Description,
    Step,
    attributes,
    is_compiled_data,
    is_listed_class,
    namespace,
    value_of,
)
from stencil._capture.guards import Guards, copy_of
from stencil._capture.origin import SHIPPED, TOOLS, is_importable, is_listed, is_users
from stencil._capture.table import Describe, Row, Table

_STREAM = "a standard stream"
_OPAQUE = TOOLS.union(
    ("numba", "llvmlite", "matplotlib", "mpmath", "logging", "typing", "importlib", "inspect"),
    ("_frozen_importlib", "_frozen_importlib_external", "multiprocessing", "concurrent"),
)
"""The packages whose objects show only their class."""
_SET_BY_SHELLS = {
    *("None", "True", "False", "Ellipsis", "NotImplemented", "IOError", "EnvironmentError"),
    *("open", "print", "input", "breakpoint", "exec", "eval", "compile", "exit", "quit"),
    *("copyright", "credits", "license", "help", "display", "get_ipython"),
}
"""Names in `builtins` that are never sent. Shells and debuggers set many of them."""
_OF_THE_PROCESS = {
    id(it): it
    for it in (
        *(os.environ, sys.modules, sys.path, sys.argv, sys.meta_path, warnings.filters),
        *(vars(random)["_inst"], vars(np.random.mtrand)["_rand"], sys.flags),
    )
}
_FUNCTION_BYTES = 80
"""A function's struct begins with its names, code, defaults, closure and attributes."""
_SMALL_SET_BYTES = set[None]().__sizeof__()
"""A set of this size has its members in its own struct."""
_KEY_DEPTH_MAX = 3
WEAK = (weakref.WeakKeyDictionary, weakref.WeakValueDictionary, weakref.WeakSet)


def describe(thing: Any) -> Description:
    """Enters installed modules, and leaves out what is the user's, a process's or a library's."""
    kind = type(thing)
    if kind in ATOMS:
        return Description(value_of(thing))
    if (name := _name_if_opaque(thing)) is not None:
        return Description(name)
    if issubclass(kind, ModuleType):
        scope = namespace(thing)
        return Description(scope.get("__name__"), attributes(_variables(scope)))
    if (body := introspect.body_of_compiled(thing)) is not None:
        return Description(None, [((PART, "function"), body)])
    if issubclass(kind, ctypes.CDLL):
        functions = (it for it in attributes(vars(thing)) if isinstance(it[1], thing._FuncPtr))
        declared = [it for it in functions if it[1].argtypes or it[1].restype is not ctypes.c_int]
        return Description(os.path.basename(thing._name or ""), declared)
    if is_compiled_data(kind):
        inside = _inside(thing)
        digest = hashlib.sha1(ascii(inside.rows).encode(), usedforsecurity=False).digest()
        parts = [((PART, at), it) for at, it in enumerate(filter(_has_a_row, inside.things[2:]))]
        return Description(digest, [*parts, *attributes(namespace(thing))])
    own, children = descriptions.describe(thing)
    if own is None and type(kind.__hash__) is FunctionType:
        # It must be replaced and not edited, since dictionaries and sets remember its hash.
        own = _mark(thing)
    if names := _names_by_value(children):
        own = [names.get(it, it) for it in own]
        own = sorted(own, key=repr) if issubclass(kind, set | frozenset | weakref.WeakSet) else own
        children = [((how, names.get(name, name)), it) for (how, name), it in children]
    if type(kind.__hash__) is FunctionType:
        children = [
            (step, it)
            for step, it in children
            if step[0] != ATTRIBUTE or not introspect.keeps_hash(thing, step[1], it)
        ]
    return Description(own, children)


def _names_by_value(children: Iterable[tuple[Step, Any]]) -> dict[Any, Any]:
    """New names for the keys that are objects, whose order may differ from process to process."""
    seen, names = collections.Counter[int](), {}
    for (how, name), key in children:
        if how == KEY and "<" in name[0]:
            mark = _mark(key)
            names[name] = name[0], (mark, seen[mark])
            seen[mark] += 1
    return names


def _mark(key: Any) -> int:
    return zlib.crc32(ascii(_as_key(key, _KEY_DEPTH_MAX)).encode())


def _as_key(key: Any, depth: int) -> str:
    """Text for what a key is compared by: its attributes, if its class computes its hash."""
    kind = type(key)
    if depth and issubclass(kind, tuple):
        return f"({','.join(_as_key(it, depth - 1) for it in tuple.__iter__(key))})"
    if depth and issubclass(kind, dict):
        items = [*dict.items(key)]
    elif depth and type(kind.__hash__) is FunctionType and not issubclass(kind, type):
        if not introspect.is_plain(kind):
            # Its own way of pickling leaves out what it only remembers.
            with contextlib.suppress(Exception):
                return kind.__name__ + _as_key(key.__reduce_ex__(4)[1:3], depth)
        held = namespace(key) | {it: introspect.read(key, it) for it in introspect.slots(kind)}
        items = [
            it for it in held.items() if not ("hash" in str(it[0]) or introspect.is_cache(it[0]))
        ]
    else:
        return descriptions.label(key)
    return kind.__name__ + "".join(sorted(_as_key(it, depth) for it in items))


def table_of(roots: Mapping[str, Any], describe: Describe = describe) -> Table:
    """The table of modules, or of other objects in packages."""
    return with_streams_alike(Table(roots, describe, has_identity))


def with_streams_alike(table: Table) -> Table:
    """Makes all standard streams one atom. A host has one object for its output and its errors."""
    if streams := {at for at, thing in enumerate(table.things) if is_stream(thing)}:
        for row in table.rows:
            held = [step for step, child in row.children.items() if child in streams]
            row.children.update(dict.fromkeys(held, _STREAM.encode()))
    return table


def modules_named(names: Iterable[str]) -> dict[str, ModuleType]:
    """Those that are loaded. Outer ones come first, so that paths are those that a user knows."""
    loaded = (name for name in names if isinstance(sys.modules.get(name), ModuleType))
    return {name: sys.modules[name] for name in sorted(loaded, key=lambda it: (it.count("."), it))}


def has_identity(atom: Any) -> bool:
    """Whether `is` can tell it from an equal one. Python shares names and small integers."""
    kind = type(atom)
    if kind is str:
        return len(atom) > 1 and not atom.replace("_", "a").replace(".", "a").isalnum()
    return kind is float or kind is complex or (kind is int and not -5 <= atom <= 256)


def is_public(step: Step) -> bool:
    """Whether a package offers its users what lies at this step."""
    kind, name = step
    if kind == ATTRIBUTE:
        return not (name.startswith("_") or "._" in name)
    return kind not in (CELL, CALL)


def public_rows(rows: Sequence[Row]) -> set[int]:
    """Those to which a path of public names leads. A cached function is its package's business."""
    found = set(pending := [0])
    for number in pending:
        for step, child in rows[number].children.items():
            is_new = isinstance(child, int) and child not in found and is_public(step)
            if is_new and rows[int(child)].kind != introspect.CACHED_FUNCTION.__name__:
                found.add(int(child))
                pending.append(int(child))
    return found


def is_users_code(thing: Any) -> bool:
    """Whether it is a function, class or module of the user's, which each snapshot copies."""
    kind = type(thing)
    if kind is FunctionType:
        scope = thing.__globals__
        return SHIPPED in scope or is_users(sys.modules.get(scope.get("__name__")))
    if issubclass(kind, type):
        return is_users(sys.modules.get(str(namespace(thing).get("__module__"))))
    return issubclass(kind, ModuleType) and is_users(thing)


def copied_part(own: Collection[int]) -> Callable[[Any], Description]:
    """Describes what a copy must keep. `own` has the ids of the objects that are not copied."""

    def describe_copy(thing: Any) -> Description:
        kind = type(thing)
        if id(thing) in own or is_users_code(kind) or kind is introspect.CACHED_FUNCTION:
            return Description(None)
        if kind is np.ndarray:
            items = b"" if thing.dtype.hasobject else thing.tobytes()
            return Description((thing.shape, str(thing.dtype), hashlib.sha256(items).digest()))
        is_plain = kind.__module__ in ("builtins", "collections", "functools")
        is_librarys = is_listed_class(kind) and not (is_plain or kind is SimpleNamespace)
        return Description(None) if is_librarys and not is_stream(thing) else describe(thing)

    return describe_copy


def guard(thing: Any, guards: Guards) -> list[Any]:
    """Guards what `describe` shows of one object. Returns the subjects of those guards."""
    kind = type(thing)
    if kind in ATOMS or kind is tuple or _name_if_opaque(thing) is not None:
        return []
    if introspect.is_compiled(thing):
        return []
    parts = [thing]
    if is_compiled_data(kind) and not issubclass(kind, ModuleType):
        parts += (it for it in _inside(thing).things[2:] if not _has_a_row(it))
    return [subject for part in parts for subject in _guard_part(part, guards)]


def _guard_part(thing: Any, guards: Guards) -> list[Any]:
    kind, scope = type(thing), namespace(thing)
    if issubclass(kind, ModuleType | type):
        guards.namespace(scope)
        return [scope]
    if kind in WEAK or kind is introspect.CACHED_FUNCTION:
        guards.items(items := thing.data if kind in WEAK else caches.entries(thing)[0])
        guards.items(scope)
        return [items, scope]
    if kind is FunctionType:
        held = thing.__code__, thing.__defaults__, thing.__kwdefaults__
        guards.inline_state(thing, _FUNCTION_BYTES, held)
    elif kind is CellType:
        guards.inline_state(thing, parts=introspect.read(thing))
    elif kind is set and thing.__sizeof__() == _SMALL_SET_BYTES:
        guards.inline_state(thing, parts=[*thing])
    elif issubclass(kind, dict | list | set | collections.deque):
        _guard_items(thing, guards)
        if issubclass(kind, collections.OrderedDict | collections.defaultdict):
            guards.inline_state(thing)
    elif issubclass(kind, np.ndarray):
        _guard_array(thing, guards)
    elif issubclass(kind, bytearray | array.array | ctypes.Array | ctypes.Structure):
        guards.returns(thing, lambda: bytes(thing), bytes(thing))
    elif kind is contextvars.ContextVar:
        value = thing.get(introspect.ABSENT)
        guards.returns(thing, lambda: thing.get(introspect.ABSENT) is value, True)
    elif is_compiled_data(kind) or issubclass(kind, random.Random):
        guards.inline_state(thing)
    if names := introspect.slots(kind):
        guards.inline_state(thing, parts=[introspect.read(thing, it) for it in names])
    if scope is namespace(thing):
        _guard_items(scope, guards)
    return [thing, scope]


def _guard_items(container: Any, guards: Guards) -> None:
    """From Python 3.13, an instance's dictionary can change without getting a new version."""
    kind = type(container)
    has_a_version = issubclass(kind, dict) and (kind is not dict or sys.version_info < (3, 13))
    (guards.namespace if has_a_version else guards.items)(container)


def _guard_array(thing: Any, guards: Guards) -> None:
    plain = np.ndarray.view(thing, np.ndarray)
    if introspect.root(thing) is not thing or getattr(thing, "mode", None) == "r":
        return
    if introspect.is_flat(plain):
        guards.memory(thing, copy_of(plain))
    else:
        guards.returns(thing, plain.tobytes, plain.tobytes())


def _variables(scope: dict[str, Any]) -> dict[str, Any]:
    """Those of a module, without the submodules that imports add to it."""
    module = scope.get("__name__")
    if module == "builtins":
        return {name: it for name, it in scope.items() if _is_changed_builtin(name, it)}
    inner = (name for name, it in scope.items() if issubclass(type(it), ModuleType))
    left_out = {name for name in inner if sys.modules.get(f"{module}.{name}") is scope[name]}
    return {name: scope[name] for name in scope.keys() - left_out} if left_out else scope


def _is_changed_builtin(name: str, value: Any) -> bool:
    if name.startswith(("_", "@")) or name in _SET_BY_SHELLS:
        return False
    is_compiled = type(value) in (type, type(len))
    return not (is_compiled and (value.__module__, value.__name__) == ("builtins", name))


def _name_if_opaque(thing: Any) -> str | None:
    """All that the table shows of an object that it does not enter; or else None."""
    kind = type(thing)
    if id(thing) in _OF_THE_PROCESS:
        return "the process's"
    if kind is dict:
        is_scope = "__name__" in thing and "__spec__" in thing
        return str(thing["__name__"]) if is_scope else None
    if kind is FunctionType:
        is_librarys = is_listed(thing.__module__) and is_importable(thing)
        return thing.__qualname__ if is_librarys or is_users_code(thing) else None
    if issubclass(kind, type):
        return thing.__qualname__ if is_listed_class(thing) or is_users_code(thing) else None
    if issubclass(kind, ModuleType):
        name = str(namespace(thing).get("__name__"))
        return name if is_users(thing) or (is_listed(name) and name != "builtins") else None
    if is_stream(thing):
        return _STREAM
    if issubclass(kind, vars(ctypes)["_CFuncPtr"]):
        return descriptions.label(
            (getattr(thing, "__name__", ""), thing.restype, *(thing.argtypes or ()))
        )
    is_opaque = str(kind.__module__).partition(".")[0] in _OPAQUE or kind.__name__ == "fortran"
    return "" if is_opaque and not introspect.is_compiled(thing) else None


def is_stream(thing: Any) -> bool:
    """Whether it is standard input or output, or a tool's replacement for one."""
    if any(thing is it for it in (sys.stdin, sys.stdout, sys.stderr)):
        return True
    if not issubclass(type(thing), io.TextIOBase):
        return False
    if thing is sys.__stdin__ or type(thing).__module__.partition(".")[0] in TOOLS:
        return True
    with contextlib.suppress(OSError, ValueError):
        return thing.fileno() in (1, 2)
    return False


def _inside(thing: Any) -> Table:
    """The table of an object in compiled code, up to the objects that have rows of their own."""

    def describe_part(part: Any) -> Description:
        if part is thing:
            own, children = descriptions.describe(thing)
            # What cannot be pickled, such as a connection, shows only its text.
            return Description(own, [it for it in children if it[0][0] == PART and own is None])
        is_closed = _has_a_row(part) or _name_if_opaque(part) is not None
        return Description(None) if is_closed else descriptions.describe(part)

    return Table({"": thing}, describe_part)


def _has_a_row(part: Any) -> bool:
    kind = type(part)
    return issubclass(kind, introspect.CODE) or not (
        is_listed_class(kind) or is_compiled_data(kind)
    )
