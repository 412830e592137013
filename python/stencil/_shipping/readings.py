"""Finds what a function reads from outside, in the user's code and in packages that are not listed.

Numba and JAX compile those values in. Of modules, classes and objects, the members count that any
function on the way has named.
"""

import functools
import hashlib
import importlib.util
import sys
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from contextlib import suppress
from types import FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import code_names, datasets, interrupts, introspect, overloads
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_listed, is_users
from stencil._shipping import contents
from stencil._shipping.fingerprints import without_lines

_NUMBA_COPIES_BYTES_MAX = 10**6
"""Numba reads a larger array, or one with gaps, where it lies."""
_NAME_ALL = ("__init__", "__post_init__", "__repr__", "__str__", "__eq__", "__hash__")
"""Methods that name all attributes. They count only if code names their class."""
_NUMBERS = (int, float, complex, np.generic)
_WRAPPERS: dict[type, tuple[str, ...]] = {
    MethodType: ("__func__", "__self__"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset"),
    functools.cached_property: ("func",),
    functools.partial: ("func", "args", "keywords"),
    introspect.CACHED_FUNCTION: ("__wrapped__",),
    np.vectorize: ("pyfunc",),
}

Digests = dict[str, bytes]
"""By the name of a variable, a digest of what is read through it."""


class Reading:
    """What `function` reads now.

    If it is `for_numba`, an array that Numba does not copy counts by its address alone.
    """

    def __init__(self, function: Any, for_numba: bool = False) -> None:
        self.compiled: dict[int, Any] = {}
        """By id, the functions on the way that Numba or JAX compiles."""
        self.arrays: list[Any] = []
        self._for_numba = for_numba
        self._words: set[str] = set()
        self._unnamed = defaultdict[str, list[tuple[str, Any]]](list)
        self._pending = deque([(getattr(function, "__name__", "its function"), function)])
        hashes = defaultdict[str, Any](hashlib.sha256)
        seen: dict[Any, Any] = {}
        while self._pending:
            path, thing = self._pending.popleft()
            hashes[path].update(self._own(thing))
            key = id(thing) if issubclass(type(thing), introspect.CODE) else (path, id(thing))
            if not issubclass(type(thing), _NUMBERS) and key not in seen:
                seen[key] = thing
                self._follow(path, self._parts(path, thing))
        self.digests: Digests = {path: it.digest() for path, it in hashes.items()}

    def digest(self) -> bytes:
        """One digest of all that it reads."""
        return hashlib.sha256(repr(sorted(self.digests.items())).encode()).digest()

    def _own(self, thing: Any) -> bytes:
        """What tells it from others, apart from what it holds."""
        kind = type(thing)
        if issubclass(kind, np.ndarray):
            self.arrays.append(thing)
            layout = repr((thing.dtype, thing.shape)).encode()
            is_copied = thing.nbytes <= _NUMBA_COPIES_BYTES_MAX and introspect.is_flat(thing)
            if self._for_numba and not is_copied:
                return layout + repr((introspect.address(thing), thing.strides)).encode()
            return layout + contents.digest(thing)
        if kind is FunctionType:
            return repr(without_lines(thing.__code__)).encode()
        if issubclass(kind, type | ModuleType | np.ufunc):
            return str(thing.__name__).encode()
        if issubclass(kind, (*_NUMBERS, str, bytes, np.dtype)):
            return (hex(thing) if kind is int else ascii(thing)).encode() + b","
        return f"{kind.__name__}{len(thing) if kind in (tuple, list, dict) else ''},".encode()

    def _parts(self, path: str, thing: Any) -> Iterable[Any]:
        kind = type(thing)
        if kind is FunctionType:
            return self._function(thing)
        if issubclass(kind, ModuleType):
            self._module(thing)
        elif issubclass(kind, type):
            if not _is_listed(thing.__module__):
                for name, member in [*vars(thing).items()]:
                    if name[:2] != "__" or callable(member):
                        word = thing.__name__ if name in _NAME_ALL else name
                        self._offer(word, f"{thing.__qualname__}.{name}", member)
            return [*thing.__bases__]
        elif kind in _WRAPPERS:
            return [getattr(thing, name) for name in _WRAPPERS[kind]]
        elif introspect.is_compiled(thing):
            self.compiled[id(thing)] = thing
            return [introspect.body_of_compiled(thing)]
        elif kind is str:
            # A setting may name the function to call.
            self._name([thing])
        elif issubclass(kind, np.ndarray):
            return [introspect.read(thing, "_mask")]
        elif thing is not None and kind is not bytes:
            return self._object(path, thing)
        return ()

    def _object(self, path: str, thing: Any) -> Iterable[Any]:
        kind = type(thing)
        is_open = introspect.has_variables(kind) or not _is_listed(kind.__module__)
        for name, value in introspect.attributes(thing).items() if is_open else ():
            self._offer(name, f"{path}.{name}" if path.count(".") < 2 else path, value)
        if issubclass(kind, dict):
            return [kind, *dict.keys(thing), *dict.values(thing)]
        if issubclass(kind, list | tuple | set | frozenset):
            return [kind, *(thing if issubclass(kind, list | tuple) else sorted(thing, key=repr))]
        if (held := datasets.contents(thing)) is not None:
            return [held]
        is_types = kind.__module__.startswith("numba.core")
        if not (is_types or (is_open and introspect.is_plain(kind))):
            with interrupts.IgnoringFailure():
                return [kind, thing.__reduce_ex__(4)[1:3]]
        return [kind]

    def _function(self, function: FunctionType) -> Iterable[Any]:
        scope, code = function.__globals__, function.__code__
        cells = {name: introspect.read(it) for name, it in introspect.cells(function).items()}
        if _is_listed(home := scope.get("__name__")):
            # A library's wrapper, as from `jax.vmap`, holds the function that it was given.
            return [vars(function).get("registry"), *filter(callable, cells.values())]
        names, is_own = code_names.names(code), _is_own(home)
        self._name(names.words if is_own else names.words - code_names.REFLECTION)
        outer = {name: scope.get(name, ABSENT) for name in names.globals} | cells
        for name, value in outer.items():
            if type(value) is dict and (keys := code_names.literal_keys(code, name)):
                value = tuple(map(value.get, keys))
            elif not is_own and (name in names.rebound or _is_private_table(name, value)):
                continue
            # One that has a signature, and calls itself, is compiled before it has its name.
            if value is not ABSENT and name != function.__name__:
                self._follow(name if is_own else f"{home}.{name}", [value])
        for name, level, _ in names.imports:
            with suppress(ImportError, ValueError, TypeError):
                name = importlib.util.resolve_name("." * level + name, scope.get("__package__"))
                self._follow(name, filter(None, map(sys.modules.get, (name, name.split(".")[0]))))
        for name, value in vars(function).items():
            self._offer(name, f"{function.__name__}.{name}", value)
        return function.__defaults__, function.__kwdefaults__, overloads.of(function)

    def _module(self, module: ModuleType) -> None:
        scope: Mapping[str, Any] = object.__getattribute__(module, "__dict__")
        is_listed, is_own = _is_listed(home := scope.get("__name__")), is_users(module)
        for name, value in [*scope.items()]:
            is_shown = not is_listed or type(value) in (float, ModuleType)
            if is_shown and name[:2] != "__" and (is_own or not _is_private_table(name, value)):
                self._offer(name, f"{home}.{name}", value, can_reflect=is_own)

    def _offer(self, name: str, path: str, value: Any, can_reflect: bool = True) -> None:
        """Follows a member if it is named, now or later. Python itself names the special ones."""
        words = {name, *(code_names.REFLECTION if can_reflect else ())}
        if str(name)[:2] == "__" or words & self._words:
            self._follow(path, [value])
        else:
            for word in (name, "getattr") if can_reflect else (name,):
                self._unnamed[word].append((path, value))

    def _name(self, words: Iterable[str]) -> None:
        for word in sorted(set(words) - self._words):
            self._words.add(word)
            self._pending += self._unnamed.pop(word, ())
            if word in code_names.REFLECTION:
                self._pending += self._unnamed.pop("getattr", ())

    def _follow(self, path: str, things: Iterable[Any]) -> None:
        self._pending += ((path, it) for it in things)


def _is_listed(module: object) -> bool:
    return is_listed(module) and not _is_own(module)


def _is_own(module: Any) -> bool:
    return module not in sys.modules or is_users(sys.modules[module])


def _is_private_table(name: str, value: Any) -> bool:
    """A package fills these as it is used, so they count as scratch."""
    return name.startswith("_") and issubclass(type(value), dict)
