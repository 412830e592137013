"""Follows code into installed packages, to the end of its calls and across packages.

It goes from a function to the variables that it reads, and from a module, a class or an object to
those of its members that any function so far has named. The packages in `LISTED` are left
alone, and so are some very large libraries.
"""

import functools
import importlib.util
import itertools
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from types import FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import code_names, introspect
from stencil._capture.origin import LISTED, is_users

_NOT_ENTERED = {
    *LISTED,
    *sys.stdlib_module_names,
    "sympy",
    "networkx",
    "dask",
    "distributed",
    "IPython",
}
"""In these, any call leads to thousands of functions, none of which belongs to a model."""
_ITEMS_MAX = 1000
"""A longer container holds data, and no functions."""
_LEAVES = frozenset((type(None), bool, int, float, complex, str, bytes, np.ndarray))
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

Variable = tuple[str, str]
"""The name of an installed module, and that of one of its variables."""


class Calls:
    """What `roots` can reach, if the code around them has these `words`.

    With `within`, no other packages than those are entered.
    """

    def __init__(
        self, roots: Iterable[Any], words: Iterable[str], within: Collection[str] | None = None
    ) -> None:
        self.words = set(words)
        self.functions: list[FunctionType] = []
        """The installed functions that may be called."""
        self.compiled: list[Any] = []
        """The functions that Numba or JAX compiles, installed or not."""
        self.cached: list[Any] = []
        """The functions of `functools.lru_cache`, installed or not."""
        self.variables: dict[Variable, set[str] | None] = {}
        """Those that may be read. A dictionary that is only indexed with literals has its keys."""
        self.packages: set[str] = set()
        """The installed packages that were met, the known ones too."""
        self._within = within
        self._unnamed: defaultdict[str, list[tuple[str, Any]]] = defaultdict(list)
        self._pending, seen = [*roots], {}
        while self._pending:
            thing = self._pending.pop()
            if type(thing) not in _LEAVES and id(thing) not in seen:
                seen[id(thing)] = thing
                self._visit(thing)

    def _visit(self, thing: Any) -> None:
        kind = type(thing)
        if kind is FunctionType:
            self._pending.append(vars(thing).get("__wrapped__"))
            self._pending.append(vars(thing).get("registry"))
            if (home := self._home(thing.__globals__.get("__name__"))) is not None:
                self._visit_function(thing, home)
        elif issubclass(kind, ModuleType):
            scope = object.__getattribute__(thing, "__dict__")
            if (home := self._home(scope.get("__name__"))) is not None:
                self._offer(scope, home)
        elif issubclass(kind, type):
            if self._home(thing.__module__) is not None:
                self._offer(vars(thing))
                self._pending += thing.__bases__
        elif kind in _WRAPPERS:
            if kind is introspect.CACHED_FUNCTION:
                self.cached.append(thing)
            self._pending += (getattr(thing, name, None) for name in _WRAPPERS[kind])
        elif (body := introspect.body_of_compiled(thing)) is not None:
            self.compiled.append(thing)
            self._pending.append(body)
        else:
            self._visit_object(thing)

    def _visit_object(self, thing: Any) -> None:
        kind = type(thing)
        if issubclass(kind, dict):
            self._pending += itertools.islice(dict.values(thing), _ITEMS_MAX)
        elif kind in (list, tuple, set, frozenset):
            self._pending += itertools.islice(thing, _ITEMS_MAX)
        if (
            kind.__name__ in ("SimpleNamespace", "Namespace")
            or self._home(kind.__module__) is not None
        ):
            self._pending.append(kind)
            with suppress(TypeError):
                self._offer(introspect.attributes(thing))

    def _visit_function(self, function: FunctionType, home: str) -> None:
        scope, names = function.__globals__, code_names.names(function.__code__)
        if home:
            self.functions.append(function)
        self._name(names.words | names.assigned)
        for name in names.globals_read & scope.keys():
            keys = code_names.literal_keys(function.__code__).get(name)
            self._read(home, name, scope[name], keys)
        if "globals" in names.globals_read:
            self._offer(scope, home)
        self._pending += map(introspect.read, function.__closure__ or ())
        self._pending += function.__defaults__, function.__kwdefaults__
        for name, level, _ in names.imports:
            with suppress(ImportError, ValueError, TypeError):
                name = importlib.util.resolve_name("." * level + name, scope.get("__package__"))
                self._pending += sys.modules.get(name), sys.modules.get(name.partition(".")[0])

    def _home(self, module: Any) -> str | None:
        """`module` if it is installed, "" if it is the user's, or None if it is not entered."""
        if type(module) is not str:
            return None
        if module not in sys.modules or is_users(sys.modules[module]):
            return ""
        package = module.partition(".")[0]
        self.packages.add(package)
        is_outside = self._within is not None and package not in self._within
        return None if is_outside or package in _NOT_ENTERED else module

    def _offer(self, members: Any, home: str = "") -> None:
        """Follows those members that are named, now or later. Python itself names the special."""
        for name, value in [*members.items()]:
            if type(name) is not str or (name[:2] == "__" and (home or not callable(value))):
                continue
            if name in self.words or name[:2] == "__":
                self._read(home, name, value)
            else:
                self._unnamed[name].append((home, value))

    def _name(self, words: Iterable[str]) -> None:
        for word in set(words) - self.words:
            self.words.add(word)
            for home, value in self._unnamed.pop(word, ()):
                self._read(home, word, value)

    def _read(self, home: str, name: str, value: Any, keys: list[str] | None = None) -> None:
        if home:
            known = self.variables.get((home, name), set())
            self.variables[home, name] = None if known is None or keys is None else {*known, *keys}
        # A setting may name the function to call.
        if type(value) is str and value.isidentifier():
            self._name([value])
        self._pending.append(value)
