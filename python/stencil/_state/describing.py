"""How the tables of a resumable loop describe the script's objects."""

import contextvars
import functools
import logging
import mmap
import sys
import threading
import types
import weakref
from collections import deque
from typing import Any

import numpy as np

from stencil._capture import caches, datasets, descriptions, introspect, scratch
from stencil._capture.descriptions import CELL, ITEM, PART, Description, label, namespace
from stencil._capture.introspect import CACHED_FUNCTION, CODE, IMMUTABLE
from stencil._capture.origin import is_listed, is_users, is_users_class, is_users_file
from stencil._state import foreign
from stencil._state.foreign import made_of
from stencil.values import Value, Variable, Withdrawn

_HOLD_DATA = ("State", "History", "Vector")
"""Stencil's classes whose objects are compared by what they hold."""
_TRANSPARENT = (
    *(dict, list, tuple, set, frozenset, deque, np.ndarray, np.generic, np.dtype, logging.Logger),
    *(types.CellType, types.MethodType, types.BuiltinFunctionType, types.GeneratorType),
    *(types.MappingProxyType, types.SimpleNamespace, types.CodeType, functools.partial),
    *(property, staticmethod, classmethod, memoryview, mmap.mmap, bytearray),
    *(contextvars.ContextVar, threading.local, weakref.ref),
)
"""The types of libraries that the table itself describes well."""
_DATA_OF_LIBRARIES = ("DataArray", "Dataset", "DataTree", "Series", "DataFrame")


def package_of(thing: Any) -> str:
    """The name of the package that defines its class."""
    return str(type(thing).__module__).partition(".")[0]


def is_ours(thing: Any) -> bool:
    """Whether it is a part of the job, such as a grid, a field or a value."""
    return package_of(thing) == "stencil" and type(thing).__name__ not in _HOLD_DATA


def scripts_attributes(thing: Any) -> dict[str, Any]:
    """What a script keeps on a part of the job: a field's `attrs`, and attributes of its own."""
    kind: Any = type(thing)
    own = _names_used_by(kind) - {"attrs"}
    if "__getattr__" in own:
        # It keeps what it has been asked for, as a library does its kernels.
        own |= {name for name, it in namespace(thing).items() if is_ours(it)}
    return {name: it for name, it in namespace(thing).items() if name[0] != "_" and name not in own}


@functools.cache
def _names_used_by(kind: Any) -> set[str]:
    members = [it for base in kind.__mro__ for it in vars(base).items()]
    codes = (it.__code__ for _, it in members if isinstance(it, types.FunctionType))
    declared = (vars(base).get("__dataclass_fields__", ()) for base in kind.__mro__)
    return {name for name, _ in members}.union(
        *declared, *(it.co_names for it in codes if it.co_name == "__init__")
    )


def is_users_code(thing: Any) -> bool:
    """Whether it is a function, a class or a module of the user's."""
    if isinstance(thing, types.FunctionType):
        return is_users_file(thing.__code__.co_filename)
    return is_users_class(thing) if isinstance(thing, type) else is_users(thing)


def is_sealed(thing: Any) -> bool:
    """Whether it is a library's object in which nothing ever changes, so that any copy will do."""
    is_index = isinstance(thing, getattr(sys.modules.get("pandas"), "Index", ()))
    is_file = str(type(thing).__module__).startswith("xarray.backends")
    return is_index or is_file or package_of(thing) in ("jax", "jaxlib", "numba", "dask")


def may_change(thing: Any) -> bool:
    """Whether it could matter that a copy takes its place. What is hashed by value cannot."""
    kind: Any = type(thing)
    if issubclass(kind, (*CODE, *IMMUTABLE, logging.Logger, CACHED_FUNCTION)):
        return False
    if package_of(thing) in ("xarray", "pandas"):
        return kind.__name__ in _DATA_OF_LIBRARIES
    has_no_value = kind.__hash__ in (None, object.__hash__)
    has_no_value |= is_users_class(kind) and not issubclass(kind, tuple)
    return has_no_value and not (thing is np.ma.masked or is_ours(thing) or is_sealed(thing))


def is_scratch(thing: Any) -> bool:
    """Whether no result depends on it. Progress bars need no declaring."""
    is_bar = isinstance(thing, getattr(sys.modules.get("tqdm.std"), "tqdm", ()))
    return is_bar or scratch.is_declared(thing)


class Describer:
    """Its methods describe objects for tables. What is loaded on demand stays as it was first."""

    def __init__(self) -> None:
        self.declared: dict[int, str] = {}
        """By id, the paths of the objects that restart points save. Tables end at those."""
        self._on_demand: dict[int, foreign.OnDemand] = {}
        self._first_results: dict[Any, dict[str, Any]] = {}

    def compared(self, thing: Any) -> Description:
        """For comparing two moments of this process."""
        return Description(None) if is_scratch(thing) else self.with_scratch(thing)

    def outlined(self, thing: Any) -> Description:
        """With the same children, for finding objects. It reads no array's items."""
        if not isinstance(thing, np.ndarray) or thing.dtype.hasobject or is_scratch(thing):
            return self.compared(thing)
        if id(thing) in self.declared or introspect.root(thing) is not thing:
            return self.compared(thing)
        lender = (PART, "base"), introspect.buffer_of(thing)
        return Description(None, [lender, *descriptions.attributes(namespace(thing))])

    def portable(self, thing: Any) -> Description:
        """For comparing data with that of another driver, whose code may have been edited."""
        if isinstance(thing, CODE) or introspect.is_compiled(thing) or is_ours(thing):
            return Description(None if is_ours(thing) else getattr(thing, "__name__", None))
        return self.compared(thing)

    def with_scratch(self, thing: Any) -> Description:
        """Like `compared`, but it leaves out only the scratch that is an array."""
        kind = type(thing)
        if id(thing) in self.declared or (issubclass(kind, np.ndarray) and is_scratch(thing)):
            return Description(self.declared.get(id(thing)))
        if issubclass(kind, CODE):
            return _code(thing)
        if kind is CACHED_FUNCTION:
            return self._cache(thing)
        if issubclass(kind, _TRANSPARENT) or is_users_class(kind):
            own, children = descriptions.describe(thing)
            is_mapped = issubclass(kind, np.memmap)
            return Description(own, [it for it in children if not is_mapped or _is_array(it[1])])
        if is_ours(thing):
            held: Any = thing._peek() if isinstance(thing, Variable) else thing
            is_value = isinstance(held, Value) and not isinstance(held, Withdrawn)
            own = held._handle.number() if is_value else id(held) if held is thing else repr(held)
            return Description(own)
        if package_of(thing) == "numba" or introspect.is_compiled(thing):
            own = id(thing), foreign.of_numba(thing)
            return made_of(own, [introspect.body_of_compiled(thing)])
        if datasets.is_read_on_demand(thing) and id(thing) not in self._on_demand:
            self._on_demand[id(thing)] = foreign.OnDemand(thing)
        if id(thing) in self._on_demand:
            return self._on_demand[id(thing)].describe()
        return foreign.describe(thing)

    def later_results(self, function: Any) -> list[Any]:
        """Those that a cached function has gained since it was first described."""
        first = {id(it) for it in self._first_results[function].values()}
        return [it for *_, it in caches.entries(function)[1] if id(it) not in first]

    def _cache(self, function: Any) -> Description:
        """Only the first results have paths, since a new driver has no others."""
        entries = caches.entries(function)[1]
        if (first := self._first_results.get(function)) is None:
            first = self._first_results[function] = {}
            for arguments, keywords, result in entries:
                name = label(arguments + keywords)
                first[f"{name} {len(first)}" if name in first else name] = result
        is_cleared = not {*map(id, first.values())} <= {id(it) for *_, it in entries}
        is_full = len(entries) == function.cache_parameters()["maxsize"]
        results = [((ITEM, name), it) for name, it in first.items()]
        wrapped = (PART, "function"), function.__wrapped__
        return Description(is_cleared and not is_full, [wrapped, *results])


def _is_array(thing: Any) -> bool:
    return isinstance(thing, np.ndarray)


def _code(thing: Any) -> Description:
    """The variables of modules that functions read are roots of a table, and not their children."""
    is_function = isinstance(thing, types.FunctionType)
    module = (thing.__globals__ if is_function else namespace(thing)).get("__name__")
    if isinstance(thing, types.ModuleType) and is_users(thing):
        held = descriptions.attributes(vars(thing))
        return Description(None, [it for it in held if (module, it[0][1]) not in scratch.variables])
    if is_users_code(thing) or (is_function and not is_listed(module)):
        own, children = descriptions.describe(thing)
        skipped = {(CELL, name) for home, name in scratch.variables if home == module}
        return Description(own, [it for it in children if it[0] not in skipped])
    if not is_function:
        return Description(id(thing))
    # A library's decorator may have put it around a function of the user's.
    inner = [introspect.read(cell) for cell in thing.__closure__ or ()]
    if isinstance(registry := vars(thing).get("registry"), types.MappingProxyType):
        inner += registry.values()
    return made_of(id(thing), [vars(thing).get("__wrapped__"), *filter(is_users_code, inner)])
